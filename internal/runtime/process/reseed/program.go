package reseed

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A server's files may claim anything. Package elf would unpack their sections, and copy a name
// for each section and symbol that refers to it, so they are read here, within these bounds.
const (
	maxSection = 64 << 20
	maxName    = 256
	// maxExamined is for all of a server's files together.
	maxExamined = 4 << 30
)

// A program is a 64-bit ELF file. What is unsound in it, or beyond the bounds, seems not to be there.
type program struct {
	file     *os.File
	budget   *int64 // the bytes that may still be read
	sections []elf.Section64
	names    []byte // of the sections
}

// openProgram returns nil for any other file. It does not wait for a lease on it.
func openProgram(path string, budget *int64) *program {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	p := &program{file: file, budget: budget}
	var header elf.Header64
	if binary.Read(file, binary.NativeEndian, &header) == nil && string(header.Ident[:len(elf.ELFMAG)]) == elf.ELFMAG && header.Ident[elf.EI_CLASS] == byte(elf.ELFCLASS64) {
		p.sections = make([]elf.Section64, header.Shnum)
		if _, err := binary.Decode(p.read(header.Shoff, uint64(binary.Size(p.sections))), binary.NativeEndian, p.sections); err == nil {
			p.names = p.content(int(header.Shstrndx))
			return p
		}
	}
	file.Close()
	return nil
}

func (p *program) close() { p.file.Close() }

func (p *program) read(offset, size uint64) []byte {
	size = min(size, maxSection, uint64(*p.budget))
	*p.budget -= int64(size)
	content := make([]byte, size)
	n, err := p.file.ReadAt(content, int64(offset))
	if err != nil && err != io.EOF {
		return nil
	}
	return content[:n]
}

func (p *program) content(section int) []byte {
	if section < 0 || section >= len(p.sections) || p.sections[section].Type == uint32(elf.SHT_NOBITS) {
		return nil
	}
	return p.read(p.sections[section].Off, p.sections[section].Size)
}

// nameAt returns the start of a name in a table of them.
func nameAt(table []byte, offset uint32) string {
	table = table[min(int(offset), len(table)):]
	name, _, _ := bytes.Cut(table[:min(maxName, len(table))], []byte{0})
	return string(name)
}

// section returns the start of the first whose name ends in suffix.
func (p *program) section(suffix string) []byte {
	return p.content(slices.IndexFunc(p.sections, func(s elf.Section64) bool { return strings.HasSuffix(nameAt(p.names, s.Name), suffix) }))
}

// symbols yields the name of each dynamic symbol, and whether the file defines it.
func (p *program) symbols(yield func(name string, defined bool) bool) {
	for name, symbol := range p.symbolTable {
		if !yield(name, symbol.Shndx != uint16(elf.SHN_UNDEF)) {
			return
		}
	}
}

func (p *program) symbolTable(yield func(name string, symbol elf.Sym64) bool) {
	const sectionField, valueField = 6, 8 // their offsets in an elf.Sym64, which begins with the name
	i := slices.IndexFunc(p.sections, func(s elf.Section64) bool { return s.Type == uint32(elf.SHT_DYNSYM) })
	if i < 0 {
		return
	}
	names := p.content(int(p.sections[i].Link))
	for entry := range slices.Chunk(p.content(i), elf.Sym64Size) {
		if len(entry) < elf.Sym64Size {
			return
		}
		symbol := elf.Sym64{Shndx: binary.NativeEndian.Uint16(entry[sectionField:]), Value: binary.NativeEndian.Uint64(entry[valueField:])}
		if !yield(nameAt(names, binary.NativeEndian.Uint32(entry)), symbol) {
			return
		}
	}
}

// Exports returns the offsets of those of the named symbols that a server's library defines.
func Exports(library string, names []string) map[string]uint64 {
	p := openProgram(library, new(int64(maxExamined)))
	if p == nil {
		return nil
	}
	defer p.close()
	offsets := map[string]uint64{}
	for name, symbol := range p.symbolTable {
		if symbol.Shndx != uint16(elf.SHN_UNDEF) && slices.Contains(names, name) {
			offsets[name] = symbol.Value
		}
	}
	return offsets
}
