package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// MaxListing is the budget for walking all that a server has written. Half a million ordinary paths fit.
	MaxListing = 128 << 20
	// stepCost is what each step of a path counts beside its bytes, since each takes a system call.
	stepCost = 16
)

// ErrTooLarge ends a walk that has used up its budget.
var ErrTooLarge = errors.New("there are too many files, or their paths are too long; keep fewer, in folders that are less deep")

// Walk visits a folder of root and all beneath it, by name, each folder before what it holds.
// visit may return fs.SkipDir. The folder may be a hostile program's, and may change meanwhile:
// Walk waits for nothing, leaves out what disappears, and stops once the paths come to budget bytes.
func Walk(root *os.Root, folder string, budget int, visit func(name string, info fs.FileInfo) error) error {
	for ahead := []string{folder}; len(ahead) > 0; {
		name := ahead[len(ahead)-1]
		ahead = ahead[:len(ahead)-1]
		info, err := root.Lstat(name)
		if err == nil {
			err = visit(name, info)
		} else if name != folder && hasGone(err) {
			continue
		}
		if err == nil && info.IsDir() {
			var inside []string
			inside, err = namesIn(root, name, &budget)
			slices.Sort(inside)
			slices.Reverse(inside)
			ahead = append(ahead, inside...)
		}
		if err != nil && err != fs.SkipDir {
			return err
		}
	}
	return nil
}

func hasGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) }

func namesIn(root *os.Root, folder string, budget *int) (names []string, err error) {
	const batch = 1024
	dir, err := root.OpenFile(folder, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NONBLOCK, 0)
	if hasGone(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	for {
		bases, err := dir.Readdirnames(batch)
		if err == io.EOF || hasGone(err) {
			return names, nil
		} else if err != nil {
			return nil, err
		}
		for _, base := range bases {
			name := path.Join(folder, base)
			if *budget -= len(name) + stepCost*(1+strings.Count(name, "/")); *budget < 0 {
				return nil, ErrTooLarge
			}
			names = append(names, name)
		}
	}
}

// Open opens a regular file or a folder that may be a hostile program's. It does not wait, as
// opening a pipe does, or a file that somebody has a lease on.
func Open(root *os.Root, name string) (*os.File, error) {
	file, err := root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() && !info.IsDir() {
		file.Close()
		return nil, errors.Join(err, fmt.Errorf("%s has been replaced meanwhile", name))
	}
	return file, nil
}
