// Package hotspot reads and sets the flags of a running JVM, also those that it lets no tool set.
//
// It finds them as a debugger or a profiler does: HotSpot exports a table of where its own structures
// have their fields, under gHotSpotVMStructs. That table is the server's, so every walk here is bounded.
package hotspot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/forktree/forktree/internal/runtime/process/reseed"
)

const (
	// maxEntries is for each of HotSpot's tables, which have about a thousand.
	maxEntries = 10_000
	// maxName is in bytes. Longer names are cut.
	maxName = 64
)

// symbols are the library's variables that lead to its tables.
var symbols = []string{
	"gHotSpotVMTypes", "gHotSpotVMTypeEntryArrayStride", "gHotSpotVMTypeEntryTypeNameOffset", "gHotSpotVMTypeEntrySizeOffset",
	"gHotSpotVMStructs", "gHotSpotVMStructEntryArrayStride", "gHotSpotVMStructEntryTypeNameOffset", "gHotSpotVMStructEntryFieldNameOffset",
	"gHotSpotVMStructEntryOffsetOffset", "gHotSpotVMStructEntryAddressOffset",
}

// ErrNoJVM is Open's answer for a process that does not run HotSpot.
var ErrNoJVM = errors.New("the process is no JVM")

// A VM is the memory of a process that runs HotSpot.
type VM struct {
	memory *os.File
	flags  map[string]uint64 // their addresses
}

// Open takes a process's folder under /proc.
func Open(process string) (*VM, error) {
	library, base, err := findLibrary(process)
	if err != nil {
		return nil, err
	}
	memory, err := os.OpenFile(process+"/mem", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	r := reader{memory: memory, base: base, exports: reseed.Exports(library, symbols)}
	flags := r.flags()
	if r.err != nil {
		memory.Close()
		return nil, fmt.Errorf("reading the JVM's flags: %w", r.err)
	}
	return &VM{memory, flags}, nil
}

// Close leaves the flags as they are.
func (vm *VM) Close() error { return vm.memory.Close() }

// Is returns a flag that is true or false.
func (vm *VM) Is(flag string) (bool, error) {
	var value [1]byte
	err := vm.access(flag, value[:], vm.memory.ReadAt)
	return value[0] != 0, err
}

// Number returns a flag that is a small count. Releases differ in whether such a one has four bytes
// or eight, and the first four have all of it on the machines that forktree runs on.
func (vm *VM) Number(flag string) (uint32, error) {
	var value [4]byte
	err := vm.access(flag, value[:], vm.memory.ReadAt)
	return binary.LittleEndian.Uint32(value[:]), err
}

// SetNumber changes what Number returns.
func (vm *VM) SetNumber(flag string, value uint32) error {
	return vm.access(flag, binary.LittleEndian.AppendUint32(nil, value), vm.memory.WriteAt)
}

func (vm *VM) access(flag string, value []byte, do func([]byte, int64) (int, error)) error {
	address, known := vm.flags[flag]
	if !known {
		return fmt.Errorf("the JVM has no flag %s", flag)
	}
	_, err := do(value, int64(address))
	return err
}

// findLibrary returns a name for the process's libjvm.so, and where that begins in its memory.
func findLibrary(process string) (name string, base uint64, err error) {
	mappings, err := os.ReadFile(process + "/maps")
	if err != nil {
		return "", 0, err
	}
	for line := range strings.Lines(string(mappings)) {
		if strings.HasSuffix(line, "/libjvm.so\n") {
			var end uint64
			_, err := fmt.Sscanf(line, "%x-%x", &base, &end)
			return fmt.Sprintf("%s/map_files/%x-%x", process, base, end), base, err
		}
	}
	return "", 0, ErrNoJVM
}

// A reader follows HotSpot's tables. After its first error it reads only zeros.
type reader struct {
	memory  io.ReaderAt
	base    uint64
	exports map[string]uint64
	err     error
}

// flags returns the address of each flag's value.
func (r *reader) flags() map[string]uint64 {
	var size uint64
	for entry := range r.entriesOfFlagClass("Type") {
		size = r.word(entry + r.exported("gHotSpotVMTypeEntrySizeOffset"))
	}
	offsets, statics := map[string]uint64{}, map[string]uint64{}
	for entry := range r.entriesOfFlagClass("Struct") {
		field := r.text(r.word(entry + r.exported("gHotSpotVMStructEntryFieldNameOffset")))
		offsets[field] = r.word(entry + r.exported("gHotSpotVMStructEntryOffsetOffset"))
		statics[field] = r.word(entry + r.exported("gHotSpotVMStructEntryAddressOffset"))
	}
	first, count := r.word(statics["flags"]), r.word(statics["numFlags"])
	flags := map[string]uint64{}
	for i := range min(count, maxEntries) {
		if name := r.word(first + i*size + offsets["_name"]); name != 0 {
			flags[r.text(name)] = r.word(first + i*size + offsets["_addr"])
		}
	}
	return flags
}

// entriesOfFlagClass yields the addresses of those in the table of types, or of structures' fields, that are about the class of flags.
func (r *reader) entriesOfFlagClass(table string) func(yield func(uint64) bool) {
	table = "gHotSpotVM" + table
	first, stride, nameAt := r.exported(table+"s"), r.exported(table+"EntryArrayStride"), r.exported(table+"EntryTypeNameOffset")
	return func(yield func(uint64) bool) {
		for i := range uint64(maxEntries) {
			name := r.word(first + i*stride + nameAt)
			if name == 0 {
				return
			}
			if class := r.text(name); (class == "JVMFlag" || class == "Flag") && !yield(first+i*stride) { // Flag until Java 10
				return
			}
		}
	}
}

// exported returns the value of one of the library's variables.
func (r *reader) exported(name string) uint64 {
	offset, defined := r.exports[name]
	if !defined && r.err == nil {
		r.err = fmt.Errorf("its library has no symbol %s", name)
	}
	return r.word(r.base + offset)
}

func (r *reader) word(address uint64) uint64 {
	var word [8]byte
	if r.err == nil {
		_, r.err = r.memory.ReadAt(word[:], int64(address))
	}
	return binary.NativeEndian.Uint64(word[:])
}

func (r *reader) text(address uint64) string {
	var text [maxName]byte
	if r.err == nil {
		_, _ = r.memory.ReadAt(text[:], int64(address)) // its mapping may end sooner
	}
	name, _, _ := bytes.Cut(text[:], []byte{0})
	return string(name)
}
