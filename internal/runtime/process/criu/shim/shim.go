// Package shim builds the library that lets CRIU run on kernels and processors
// that are newer than it is. The source says what it changes.
package shim

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// The suffix keeps cgo from building the source into forktree itself.
//
//go:embed shim.c.txt
var source []byte

// Prebuilt is where forktree's container image, which has no compiler, keeps the library of this very source.
var Prebuilt = fmt.Sprintf("/usr/lib/forktree/criu-shim-%08x.so", crc32.ChecksumIEEE(source))

// Build returns Prebuilt, or else compiles the library. That needs root, and no room on any disk.
func Build(ctx context.Context) ([]byte, error) {
	if library, err := os.ReadFile(Prebuilt); err == nil {
		return library, nil
	}
	scratch, err := memoryFolder()
	if err != nil {
		return nil, fmt.Errorf("make a folder in memory: %w", err)
	}
	defer scratch.Close()
	return Compile(ctx, scratch)
}

// Compile makes the library with this machine's C compiler, in a folder.
func Compile(ctx context.Context, scratch *os.File) ([]byte, error) {
	const inherited = "/proc/self/fd/3"
	cmd := exec.CommandContext(ctx, "cc", "-shared", "-fPIC", "-O1", "-Wl,-z,now", "-o", inherited+"/shim.so", "-x", "c", "-", "-ldl")
	cmd.Stdin, cmd.ExtraFiles, cmd.Env = bytes.NewReader(source), []*os.File{scratch}, append(os.Environ(), "TMPDIR="+inherited)
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w %s", err, bytes.TrimSpace(output))
	}
	return os.ReadFile(fmt.Sprintf("/proc/self/fd/%d/shim.so", scratch.Fd()))
}

// memoryFolder returns the root of a tmpfs that is mounted nowhere, and goes when it is closed.
func memoryFolder() (*os.File, error) {
	config, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(config)
	if err := unix.FsconfigCreate(config); err != nil {
		return nil, err
	}
	root, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(root), "scratch"), nil
}
