package reseed

import (
	"bytes"
	"encoding/binary"
	"iter"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

var (
	goModule = regexp.MustCompile(`\nmod\t([^\t\n]+)`)
	// These match a function of math/rand or math/rand/v2, and any of their files.
	goRandFunction = regexp.MustCompile(`^(math/rand(?:/v2)?)\.`)
	goRandFile     = regexp.MustCompile(`(?:^|/src/)(math/rand(?:/v2)?)/\w+\.go$`)
)

// A goTable is the table of functions of a program that Go 1.20 or later has linked.
// It may claim anything. What lies outside it reads as zeros.
type goTable []byte

func (t goTable) word(at uint64) uint64 {
	if at > uint64(len(t)) || uint64(len(t))-at < 4 {
		return 0
	}
	return uint64(binary.NativeEndian.Uint32(t[at:]))
}

func (t goTable) text(at uint64) string {
	rest := t[min(at, uint64(len(t))):]
	text, _, _ := bytes.Cut(rest[:min(len(rest), 256)], []byte{0})
	return string(text)
}

// values yields what a function's table gives for each run of its code. Offset 0 stands for no table.
func (t goTable) values(base, offset uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		rest := bytes.NewReader(t[min(base+offset, uint64(len(t))):])
		for value := int64(-1); offset != 0; {
			change, err := binary.ReadVarint(rest)
			if value += change; err != nil || change == 0 || !yield(uint64(value)) {
				return
			}
			_, _ = binary.ReadUvarint(rest) // the run's length; the next read fails too
		}
	}
}

// ownPackages returns how the names in a program's own module begin.
func ownPackages(buildInfo []byte) []string {
	own := []string{"main."}
	if module := goModule.FindSubmatch(buildInfo); module != nil {
		own = append(own, string(module[1])+".", string(module[1])+"/")
	}
	return own
}

// ownGoGenerators returns those of math/rand and math/rand/v2 that a Go program's own module
// uses. Nearly every program links them, for the standard library's pauses and shuffles.
func ownGoGenerators(table goTable, buildInfo []byte, code func() []byte) (packages []string) {
	const magic, mostFunctions, mostRuns = 0xfffffff1, 1 << 20, 1 << 20
	const countField, namesField, unitsField, filesField, runsField, functionsField = 8, 32, 40, 48, 56, 64 // of the header
	const nameField, fileRunsField, unitField = 4, 20, 32                                                   // of a function
	if table.word(0) != magic {
		return nil
	}
	own := ownPackages(buildInfo)
	names, units, files, functions := table.word(namesField), table.word(unitsField), table.word(filesField), table.word(functionsField)
	draws, ownFiles, runs := map[uint64]string{}, map[uint64]bool{}, 0
	var ownCode [][2]uint64
	for i := range min(table.word(countField), mostFunctions) {
		entry, function := table.word(functions+8*i), functions+table.word(functions+8*i+4)
		name, unit := table.text(names+table.word(function+nameField)), table.word(function+unitField)
		if slices.ContainsFunc(own, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			for file := range table.values(table.word(runsField), table.word(function+fileRunsField)) {
				if runs++; runs > mostRuns {
					break
				}
				ownFiles[unit+file] = true
			}
			ownCode = append(ownCode, [2]uint64{entry, table.word(functions + 8*i + 8)})
		} else if found := goRandFunction.FindStringSubmatch(name); found != nil {
			draws[entry] = found[1]
		}
	}
	// A function that was inlined leaves its file among those of its caller.
	for entry := range ownFiles {
		if found := goRandFile.FindStringSubmatch(table.text(files + table.word(units+4*entry))); found != nil && !slices.Contains(packages, found[1]) {
			packages = append(packages, found[1])
		}
	}
	text, scanned := goTable(code()), uint64(0)
	for _, span := range ownCode {
		for at := max(span[0], scanned); at < min(span[1], uint64(len(text))); at++ {
			if target, calls := text.call(at); calls && draws[target] != "" && !slices.Contains(packages, draws[target]) {
				packages = append(packages, draws[target])
			}
			scanned = at
		}
	}
	return packages
}

// call takes a program's code, and returns where a call instruction at that offset leads.
func (t goTable) call(at uint64) (target uint64, calls bool) {
	const amd64Call, arm64Call = 0xe8, 0x25
	if runtime.GOARCH == "arm64" {
		return at + uint64(int32(t.word(at))<<6>>4), at%4 == 0 && t.word(at)>>26 == arm64Call
	}
	return at + 5 + uint64(int32(t.word(at+1))), t[at] == amd64Call
}
