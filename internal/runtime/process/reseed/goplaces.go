package reseed

import (
	"debug/elf"
	"encoding/binary"
	"runtime"
	"slices"
)

// FindGoFunction returns how far a function's code lies from the entry point of a program that
// Go 1.20 or later has linked by itself, without the system's linker.
func FindGoFunction(path, name string) (fromEntry int64, found bool) {
	const magic, mostFunctions = 0xfffffff1, 1 << 20
	const countField, namesField, functionsField, nameField = 8, 32, 64, 4 // as in ownGoGenerators
	file := openProgram(path, new(int64(maxExamined)))
	if file == nil {
		return 0, false
	}
	defer file.close()
	var header elf.Header64
	_, err := binary.Decode(file.read(0, uint64(binary.Size(header))), binary.NativeEndian, &header)
	table := goTable(file.section(".gopclntab"))
	text := slices.IndexFunc(file.sections, func(s elf.Section64) bool { return nameAt(file.names, s.Name) == ".text" })
	if err != nil || text < 0 || table.word(0) != magic {
		return 0, false
	}
	functions, first, startsThere := table.word(functionsField), "_rt0_"+runtime.GOARCH+"_linux", false
	for i := range min(table.word(countField), mostFunctions) {
		distance := int64(file.sections[text].Addr + table.word(functions+8*i) - header.Entry)
		switch table.text(table.word(namesField) + table.word(functions+table.word(functions+8*i+4)+nameField)) {
		case name:
			fromEntry, found = distance, true
		case first:
			startsThere = distance == 0 // so the table counts from the section's start
		}
	}
	return fromEntry, found && startsThere
}
