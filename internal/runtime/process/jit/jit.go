// Package jit has a running server's just-in-time compiler work after fewer calls, for as long as its warm-up lasts.
//
// Neither HotSpot nor V8 lets a tool change those counts and put them back. So they are found and set in the process's
// memory, as a debugger or a profiler would. That memory is the server's, so every walk through it is bounded.
// See journal/decisions/short-warm-ups.md.
package jit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
)

// Haste is how many calls each one counts for while a compiler is hurried.
const Haste = 1 << hasteBits

const (
	hasteBits = 3
	// maxName is in bytes. Longer names of flags are cut.
	maxName = 64
)

// ErrUnknown is Hurry's answer for a process with no compiler that this package knows.
var ErrUnknown = errors.New("the process has no known compiler")

// A setting is a small count in a process's memory. Releases differ in whether one has four bytes
// or eight, and the first four have all of it on the machines that forktree runs on.
type setting struct {
	address   uint64
	logarithm bool
}

func (s setting) hurried(own uint32) uint32 {
	if s.logarithm {
		return own - min(own, hasteBits)
	}
	return (own + Haste - 1) / Haste
}

// Hurry takes a process's folder under /proc. restore puts the process's own settings back.
func Hurry(folder string) (restore func(), err error) {
	p, err := open(folder)
	if err != nil {
		return nil, err
	}
	settings, own := append(p.hotSpotSettings(), p.v8Settings()...), map[setting]uint32{}
	for _, s := range settings {
		own[s] = p.count(s.address)
	}
	if p.err == nil && len(own) == 0 {
		p.err = ErrUnknown
	}
	if p.err != nil {
		p.memory.Close()
		return nil, p.err
	}
	restore = func() {
		for s, value := range own {
			_ = p.setCount(s.address, value) // it fails only once the process has ended
		}
		p.memory.Close()
	}
	for s, value := range own {
		if err := p.setCount(s.address, s.hurried(value)); err != nil {
			restore()
			return nil, err
		}
	}
	return restore, nil
}

// A process reads only zeros after its first error.
type process struct {
	folder   string
	memory   *os.File
	mappings []mapping // of files
	err      error
}

type mapping struct {
	start, end uint64
	access     string
	file       string
}

func open(folder string) (*process, error) {
	lines, err := os.ReadFile(folder + "/maps")
	if err != nil {
		return nil, err
	}
	p := &process{folder: folder}
	for line := range strings.Lines(string(lines)) {
		if at := strings.IndexByte(line, '/'); at >= 0 {
			m := mapping{file: strings.TrimSuffix(line[at:], "\n")}
			if _, err := fmt.Sscanf(line, "%x-%x %s", &m.start, &m.end, &m.access); err == nil {
				p.mappings = append(p.mappings, m)
			}
		}
	}
	p.memory, err = os.OpenFile(folder+"/mem", os.O_RDWR, 0)
	return p, err
}

func (p *process) read(address, size uint64) []byte {
	content := make([]byte, size)
	if p.err == nil {
		_, p.err = p.memory.ReadAt(content, int64(address))
	}
	return content
}

func (p *process) word(address uint64) uint64 { return binary.LittleEndian.Uint64(p.read(address, 8)) }

func (p *process) count(address uint64) uint32 { return binary.LittleEndian.Uint32(p.read(address, 4)) }

func (p *process) setCount(address uint64, value uint32) error {
	_, err := p.memory.WriteAt(binary.LittleEndian.AppendUint32(nil, value), int64(address))
	return err
}

// name is empty if there is no memory at the address.
func (p *process) name(address uint64) string {
	var text [maxName]byte
	_, _ = p.memory.ReadAt(text[:], int64(address)) // its mapping may end sooner
	name, _, _ := bytes.Cut(text[:], []byte{0})
	return string(name)
}
