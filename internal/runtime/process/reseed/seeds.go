package reseed

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// seedsFile, in a parent's /tmp, is where the agents name each seed that the program gives a generator.
	seedsFile = ".forktree-seeds"

	maxSeeds, maxNotesBytes = 512, 1 << 20
)

var seedName = regexp.MustCompile(`(?m)^[0-9a-f]{1,16}$`)

// TakeSeeds returns a hash of each seed that a server has given a generator so far, but for
// small numbers. It removes the agents' notes from the server's /tmp.
func TakeSeeds(tmp *os.Root) (seeds []string) {
	defer tmp.Remove(seedsFile)
	for _, seed := range seedName.FindAllString(readNotes(tmp, seedsFile), -1) {
		if len(seeds) < maxSeeds && !slices.Contains(seeds, seed) {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// readNotes returns the start of a file that agents have written, if there is one.
func readNotes(tmp *os.Root, name string) string {
	file, err := tmp.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return ""
	}
	defer file.Close()
	_ = file.SetReadDeadline(time.Now().Add(time.Second)) // the server may have put a pipe there
	notes, _ := io.ReadAll(io.LimitReader(file, maxNotesBytes))
	return string(notes)
}

// Notes returns the files that a clone's agents look for in /dev/forktree. They treat generators with
// those seeds as if the kernel had seeded them, and put the date ahead for whatever asks the C library for it.
// They keep known pools from their chores if poolsRest is set.
func Notes(seeds []string, ahead time.Duration, poolsRest bool) map[string]string {
	notes := map[string]string{}
	if len(seeds) > 0 {
		notes["renewed"] = strings.Join(seeds, "\n")
	}
	if ahead > 0 {
		notes["ahead"] = fmt.Sprint(int64(ahead.Seconds()))
	}
	if poolsRest {
		notes["pools-rest"] = ""
	}
	return notes
}
