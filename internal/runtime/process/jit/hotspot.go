package jit

import (
	"cmp"
	"fmt"
	"iter"
	"path"
	"slices"

	"github.com/forktree/forktree/internal/runtime/process/reseed"
)

// maxEntries is for each of HotSpot's tables, which have about a thousand.
const maxEntries = 10_000

var (
	// hotSpotThresholds are the counts of calls and of turns of a loop after which a method goes to the next compiler.
	hotSpotThresholds = []string{
		"Tier3InvocationThreshold", "Tier3MinInvocationThreshold", "Tier3CompileThreshold", "Tier3BackEdgeThreshold",
		"Tier4InvocationThreshold", "Tier4MinInvocationThreshold", "Tier4CompileThreshold", "Tier4BackEdgeThreshold",
	}
	// hotSpotPeriods are the logarithms of how often a method looks at those. It keeps the one that it was first run or compiled with.
	hotSpotPeriods = []string{"Tier0InvokeNotifyFreqLog", "Tier3InvokeNotifyFreqLog"}
	// hotSpotSymbols lead to the tables in which HotSpot describes its own types and their fields.
	hotSpotSymbols = []string{
		"gHotSpotVMTypes", "gHotSpotVMTypeEntryArrayStride", "gHotSpotVMTypeEntryTypeNameOffset", "gHotSpotVMTypeEntrySizeOffset",
		"gHotSpotVMStructs", "gHotSpotVMStructEntryArrayStride", "gHotSpotVMStructEntryTypeNameOffset", "gHotSpotVMStructEntryFieldNameOffset",
		"gHotSpotVMStructEntryOffsetOffset", "gHotSpotVMStructEntryAddressOffset",
	}
)

// hotSpotSettings has none for a JVM that does not compile in tiers.
func (p *process) hotSpotSettings() (settings []setting) {
	at := slices.IndexFunc(p.mappings, func(m mapping) bool { return path.Base(m.file) == "libjvm.so" })
	if at < 0 {
		return nil
	}
	library := p.mappings[at]
	file := fmt.Sprintf("%s/map_files/%x-%x", p.folder, library.start, library.end)
	flags := jvm{p, library.start, reseed.Exports(file, hotSpotSymbols)}.flags()
	if p.read(flags["TieredCompilation"], 1)[0] == 0 {
		return nil
	}
	for _, name := range slices.Concat(hotSpotThresholds, hotSpotPeriods) { // the address of one that it lacks cannot be read
		settings = append(settings, setting{flags[name], slices.Contains(hotSpotPeriods, name)})
	}
	return settings
}

type jvm struct {
	*process
	base    uint64            // of its library
	exports map[string]uint64 // from there
}

// flags returns the address of each flag's value.
func (vm jvm) flags() map[string]uint64 {
	var size uint64
	for entry := range vm.entriesOfFlagClass("Type") {
		size = vm.word(entry + vm.exported("gHotSpotVMTypeEntrySizeOffset"))
	}
	offsets, statics := map[string]uint64{}, map[string]uint64{}
	for entry := range vm.entriesOfFlagClass("Struct") {
		field := vm.name(vm.word(entry + vm.exported("gHotSpotVMStructEntryFieldNameOffset")))
		offsets[field] = vm.word(entry + vm.exported("gHotSpotVMStructEntryOffsetOffset"))
		statics[field] = vm.word(entry + vm.exported("gHotSpotVMStructEntryAddressOffset"))
	}
	first, count := vm.word(statics["flags"]), vm.word(statics["numFlags"])
	flags := map[string]uint64{}
	for i := range min(count, maxEntries) {
		flag := first + i*size
		flags[vm.name(vm.word(flag+offsets["_name"]))] = vm.word(flag + offsets["_addr"])
	}
	return flags
}

// entriesOfFlagClass yields the addresses of those in the table of types, or of structures' fields, that are about the class of flags.
func (vm jvm) entriesOfFlagClass(table string) iter.Seq[uint64] {
	table = "gHotSpotVM" + table
	first, stride, nameAt := vm.exported(table+"s"), vm.exported(table+"EntryArrayStride"), vm.exported(table+"EntryTypeNameOffset")
	return func(yield func(uint64) bool) {
		for i := range uint64(maxEntries) {
			class := vm.name(vm.word(first + i*stride + nameAt))
			if class == "" || (class == "JVMFlag" || class == "Flag") && !yield(first+i*stride) { // Flag until Java 10
				return
			}
		}
	}
}

// exported returns the value of one of the library's variables.
func (vm jvm) exported(name string) uint64 {
	offset, defined := vm.exports[name]
	if !defined {
		vm.err = cmp.Or(vm.err, fmt.Errorf("the JVM has no symbol %s", name))
	}
	return vm.word(vm.base + offset)
}
