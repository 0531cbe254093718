package jit

import (
	"encoding/binary"
	"path"
	"regexp"
	"slices"
	"strings"
)

// maxData is how many bytes of a program's variables are searched. Node.js has a few hundred thousand.
const maxData = 4 << 20

var (
	holdsV8 = regexp.MustCompile(`^(node|nodejs|libnode\.so.*)$`)
	// v8Thresholds say how much a function runs before it is optimised: the first until Node.js 20, and the others since.
	v8Thresholds = []string{"interrupt_budget", "invocation_count_for_maglev", "invocation_count_for_turbofan", "minimum_invocations_after_ic_update"}
)

// v8Settings looks for the entries of V8's table of flags, which no symbol leads to. Each begins with four
// words: its type, and the addresses of its name, its value and its default.
func (p *process) v8Settings() (settings []setting) {
	const wordSize, typeInt = 8, 2
	left := uint64(maxData)
	for _, m := range p.mappings {
		if !strings.HasPrefix(m.access, "rw") || !holdsV8.MatchString(path.Base(m.file)) {
			continue
		}
		data := p.read(m.start, min(m.end-m.start, left))
		left -= uint64(len(data))
		for ; len(data) >= 4*wordSize; data = data[wordSize:] {
			field := func(n int) uint64 { return binary.LittleEndian.Uint64(data[n*wordSize:]) }
			if field(0) == typeInt && slices.Contains(v8Thresholds, p.name(field(1))) && p.count(field(3)) > 0 {
				settings = append(settings, setting{address: field(2)})
			}
		}
	}
	return settings
}
