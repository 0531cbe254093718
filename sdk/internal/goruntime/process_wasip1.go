package goruntime

import _ "unsafe" // for go:linkname

// process mirrors a variable that forktree's build adds to package syscall. In a
// module that was built otherwise, nothing else uses it.
//
//go:linkname process syscall.thisProcess
var process struct {
	host  string
	id    int
	asked bool
}

// NameProcess sets what os.Hostname and os.Getpid return.
func NameProcess(host string, id int) { process.host, process.id = host, id }

// ProcessWasAskedFor reports whether either of them has been called.
func ProcessWasAskedFor() bool { return process.asked }
