// Package rewrite edits a WebAssembly module so that its instances can be
// captured and restored from outside. It exports every global, and takes away
// all that instantiation would do to memory: a clone's memory comes from its
// snapshot, and a cold start does those steps by hand.
package rewrite

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strconv"
)

// StartExport names the function that was the module's start function, if any.
const StartExport = "forktree:start"

// GlobalExport names the export of a global.
func GlobalExport(index int) string { return "forktree:global:" + strconv.Itoa(index) }

// A Segment is data that a cold start copies into memory.
type Segment struct {
	Offset uint32
	Bytes  []byte
}

// ErrNotWasm is returned for bytes that do not even start like a module.
var ErrNotWasm = errors.New("this is not a WebAssembly module; give a core module (not a component or a native program) built for WASI preview 1")

var preamble = []byte("\x00asm\x01\x00\x00\x00")

// Numbers from the WebAssembly binary format.
const (
	customSection    = 0
	importSection    = 2
	globalSection    = 6
	exportSection    = 7
	startSection     = 8
	codeSection      = 10
	dataSection      = 11
	dataCountSection = 12

	functionExport = 0
	globalExport   = 3

	activeSegment        = 0
	passiveSegment       = 1
	activeIndexedSegment = 2

	opCall     = 0x10
	opI32Const = 0x41
	opI64Const = 0x42
	opEnd      = 0x0b
)

type section struct {
	id   byte
	body []byte
}

// Module returns the edited module, and the data that was taken out of it.
// It assumes that the module imports only functions.
func Module(module []byte) (edited []byte, data []Segment, err error) {
	sections, byID, err := split(module)
	if err != nil {
		return nil, nil, err
	}
	edited = append(make([]byte, 0, len(module)), preamble...)
	for _, s := range sections {
		switch s.id {
		case customSection, startSection:
			continue
		case exportSection:
			s.body, err = addExports(s.body, byID[globalSection], byID[startSection])
		case codeSection:
			if bytes.Contains(byID[importSection], importsPreempt) {
				var hints []byte
				s.body, hints, err = editGoCode(s.body, byID[importSection])
				edited = appendVector(append(edited, customSection), hints)
			}
		case dataSection:
			s.body, err = takeData(s.body, byID[dataCountSection] != nil, func(s Segment) { data = append(data, s) })
		}
		if err != nil {
			return nil, nil, err
		}
		edited = appendVector(append(edited, s.id), s.body)
	}
	return edited, data, nil
}

func editGoCode(code, imports []byte) (edited, hints []byte, err error) {
	if code, err = reorderStackChecks(code); err != nil {
		return nil, nil, err
	}
	return straightenJumps(code, int((&reader{rest: imports}).uint32()))
}

// Data returns what Module takes out, and does none of its other work.
func Data(module []byte) (data []Segment, err error) {
	err = EachSegment(module, func(s Segment) { data = append(data, s) })
	return data, err
}

// EachSegment is Data with no list, which for a Go program has 100,000 entries.
func EachSegment(module []byte, take func(Segment)) error {
	_, byID, err := split(module)
	if body := byID[dataSection]; body != nil {
		_, err = takeData(body, false, take)
	}
	return err
}

func split(module []byte) (sections []section, byID map[byte][]byte, err error) {
	rest, ok := bytes.CutPrefix(module, preamble)
	if !ok {
		return nil, nil, ErrNotWasm
	}
	byID = map[byte][]byte{}
	r := reader{rest: rest}
	for len(r.rest) > 0 {
		s := section{id: r.byte(), body: r.vector()}
		sections, byID[s.id] = append(sections, s), s.body
	}
	if r.err != nil {
		return nil, nil, r.err
	}
	return sections, byID, nil
}

func addExports(exports, globals, start []byte) ([]byte, error) {
	r := reader{rest: exports}
	count := uint64(r.uint32())
	entries := bytes.Clone(r.rest)
	if globals != nil {
		g := reader{rest: globals}
		n := g.uint32()
		if g.err != nil || int(n) > len(globals) {
			return nil, errDamaged
		}
		for i := range int(n) {
			entries = append(appendVector(entries, []byte(GlobalExport(i))), globalExport)
			entries = binary.AppendUvarint(entries, uint64(i))
			count++
		}
	}
	if start != nil {
		entries = append(appendVector(entries, []byte(StartExport)), functionExport)
		entries = append(entries, start...) // the section is just the function's index
		count++
	}
	return append(binary.AppendUvarint(nil, count), entries...), r.err
}

// takeData removes the active segments. Code can name segments by number only
// in a module that has a data count; there, empty ones keep their places.
func takeData(body []byte, numbered bool, take func(Segment)) (kept []byte, err error) {
	r := reader{rest: body}
	count := r.uint32()
	kept = binary.AppendUvarint(nil, uint64(count))
	for i := uint32(0); i < count && r.err == nil; i++ {
		var passive []byte
		switch mode := r.uint32(); mode {
		case passiveSegment:
			passive = r.vector()
		case activeIndexedSegment, activeSegment:
			if mode == activeIndexedSegment {
				r.uint32() // there is only one memory
			}
			take(Segment{Offset: r.constant(), Bytes: r.vector()})
		default:
			r.fail(errDamaged)
		}
		if numbered {
			kept = appendVector(append(kept, passiveSegment), passive)
		}
	}
	if !numbered {
		kept = []byte{0}
	}
	return kept, r.err
}

func appendVector(dst, content []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(content))), content...)
}
