package reseed

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
)

func TestNamesThatAFileRepeatsAreNotCopiedEachTime(t *testing.T) {
	const repeats, sectionBytes, nameBytes = 1000, 64, 1 << 20
	names := slices.Concat([]byte("\x00ruby_init\x00"), bytes.Repeat([]byte("x"), nameBytes), []byte{0})
	long := uint32(bytes.IndexByte(names, 'x'))
	symbols := append(slices.Repeat([]elf.Sym64{{Name: long, Shndx: 1}}, repeats), elf.Sym64{Name: 1, Shndx: 1})
	sections := slices.Repeat([]elf.Section64{{Name: long}}, repeats)
	start := uint64(sectionBytes * (1 + repeats))
	sections[1] = elf.Section64{Type: uint32(elf.SHT_DYNSYM), Off: start, Size: uint64(binary.Size(symbols)), Link: 2}
	sections[2] = elf.Section64{Type: uint32(elf.SHT_STRTAB), Off: start + sections[1].Size, Size: uint64(len(names))}
	header := elf.Header64{Version: 1, Shoff: sectionBytes, Shentsize: sectionBytes, Shnum: repeats, Shstrndx: 2}
	copy(header.Ident[:], elf.ELFMAG+"\x02\x01\x01")
	var file bytes.Buffer
	for _, part := range []any{header, sections, symbols, names} {
		binary.Write(&file, binary.LittleEndian, part)
	}
	path := filepath.Join(t.TempDir(), "library.so")
	if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	found := sourcesIn(path, new(int64(maxExamined)), false)
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; taken > 50*nameBytes || !slices.Equal(found, []source{byExport["ruby_init"]}) {
		t.Errorf("it took %d MB to find %v", taken>>20, found)
	}
}
