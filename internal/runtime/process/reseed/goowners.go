package reseed

import (
	"debug/elf"
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A Go program has no agent, but unless it was stripped it has the names of its packages' variables.
// So a deploy reads those that are called an owner, in a parent, a second start and a trial clone.

// A GoVariable is one of a package.
type GoVariable struct {
	Name    string
	address uint64
}

// GoOwners returns the variables of a Go program's own module that have the size of a string or a UUID, and such a name.
func GoOwners(path string) (variables []GoVariable) {
	const size, most = 16, 64
	file := openProgram(path, new(int64(4*maxSection)))
	if file == nil {
		return nil
	}
	defer file.close()
	info := file.section(".go.buildinfo")
	table := slices.IndexFunc(file.sections, func(s elf.Section64) bool { return s.Type == uint32(elf.SHT_SYMTAB) })
	if info == nil || table < 0 {
		return nil
	}
	own, names := ownPackages(info), file.content(int(file.sections[table].Link))
	for raw := range slices.Chunk(file.content(table), elf.Sym64Size) {
		var symbol elf.Sym64
		if _, err := binary.Decode(raw, binary.NativeEndian, &symbol); err != nil || symbol.Size != size || elf.ST_TYPE(symbol.Info) != elf.STT_OBJECT {
			continue
		}
		whole := nameAt(names, symbol.Name)
		name := whole[strings.LastIndexByte(whole, '.')+1:]
		if len(variables) < most && ownerUse.MatchString(name) && slices.ContainsFunc(own, func(prefix string) bool { return strings.HasPrefix(whole, prefix) }) {
			variables = append(variables, GoVariable{name, symbol.Value})
		}
	}
	return variables
}

// Read returns a string's text or a random UUID's bytes, and otherwise "". It takes the machine's number for the process.
func (v GoVariable) Read(pid int) string {
	const shortest, longest = 6, 256
	read := func(address, size uint64) []byte {
		into := make([]byte, size)
		_, _ = unix.ProcessVMReadv(pid, []unix.Iovec{{Base: &into[0], Len: size}}, []unix.RemoteIovec{{Base: uintptr(address), Len: int(size)}}, 0) // zeros are no id
		return into
	}
	raw := read(v.address, 16)
	if size := binary.NativeEndian.Uint64(raw[8:]); size >= shortest && size <= longest {
		if text := string(read(binary.NativeEndian.Uint64(raw), size)); !strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c > '~' }) {
			return text // and not whatever else a pointer and a count may stand for
		}
	} else if raw[6]>>4 == 4 && raw[8]>>6 == 2 {
		return string(raw)
	}
	return ""
}
