package criu

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/forktree/forktree/internal/memory/image/pager"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// CRIU is root when it opens a clone's files, so one that it took for another could be any. The kernel
// says what the parent holds and what a clone does, and no clone runs unless the two agree.

// A holding is a descriptor, a mapping of a file, or a process's program or folder, in words.
type holding = string

// nameless stands for a file that has been deleted, or never had a name. A clone's is a copy.
const nameless = "a file without a name"

// readHoldings returns a stopped process's, in order. Its clones will also map the extents that are shared.
func readHoldings(cell *jail.Cell, pid int, extents pager.Extents) (held []holding, err error) {
	process := cell.Path(fmt.Sprintf("/proc/%d/", pid))
	descriptors, err := os.ReadDir(process + "fd")
	if err != nil {
		return nil, err
	}
	links := []string{"exe", "cwd", "root"}
	for _, descriptor := range descriptors {
		links = append(links, "fd/"+descriptor.Name())
	}
	for _, link := range links {
		target, err := os.Readlink(process + link)
		if err != nil {
			return nil, err
		}
		file, hasPath := describeFile(target)
		if hasPath { // the link's own mode says what the file is open for
			info, err := os.Lstat(process + link)
			if err != nil {
				return nil, err
			}
			file += " " + info.Mode().Perm().String()[1:3]
		}
		held = append(held, link+" as "+file)
	}
	maps, err := os.Open(process + "maps")
	if err != nil {
		return nil, err
	}
	defer maps.Close()
	mappings, err := describeMappings(maps, extents)
	held = append(held, mappings...)
	slices.Sort(held)
	return held, err
}

// describeFile leaves out of the kernel's name for a file what is new in each clone.
func describeFile(name string) (text string, hasPath bool) {
	const longest = 200
	if inside := strings.TrimPrefix(name, warden.ImageRoot); strings.HasPrefix(inside, "/proc/") {
		name = strings.TrimSuffix(inside, " (deleted)") // as a file of a process that has ended may be
	} else if strings.HasPrefix(inside, "/dev/") {
		name = inside
	}
	switch kind, _, _ := strings.Cut(name, ":"); {
	case name == "/"+warden.AnchorPath:
		return "socket", false
	case kind == "anon_inode":
		return name, false
	case !strings.HasPrefix(name, "/"):
		return kind, false
	case strings.HasSuffix(name, " (deleted)"):
		return nameless, false
	case len(name) > longest:
		name = fmt.Sprintf("%s...%x", name[:longest], sha256.Sum256([]byte(name)))
	}
	return strconv.QuoteToASCII(name), true
}

// describeMappings joins neighbours, which the kernel may or may not have done.
func describeMappings(maps io.Reader, extents pager.Extents) (held []holding, err error) {
	type mapping struct {
		start, end uint64
		file       string
	}
	var mappings []mapping
	lines := bufio.NewScanner(maps)
	for lines.Scan() {
		numbers, name, isFile := strings.Cut(lines.Text(), " /")
		isFile = isFile && !strings.Contains(numbers, "[") && name != "dev/zero" && "/"+name != warden.ImageRoot+"/dev/zero"
		if !isFile && len(extents) == 0 {
			continue
		}
		start, end, access, offset, err := parseMapping(numbers)
		if err != nil {
			return nil, err
		}
		rest := pager.Extents{{Start: start, End: end}}
		for _, e := range extents {
			if !e.Shared {
				continue
			}
			if rest = rest.Without(e.Start, e.End); start <= e.Start && e.Start < end {
				mappings = append(mappings, mapping{e.Start, e.End, nameless + " " + access})
			}
		}
		if !isFile {
			continue
		}
		file, hasPath := describeFile("/" + name)
		if file += " " + access; hasPath {
			file += fmt.Sprintf(" from %x", start-offset)
		}
		for _, part := range rest {
			mappings = append(mappings, mapping{part.Start, part.End, file})
		}
	}
	slices.SortFunc(mappings, func(a, b mapping) int { return cmp.Compare(a.start, b.start) })
	for i, m := range mappings {
		if next := i + 1; next < len(mappings) && mappings[next].start == m.end && mappings[next].file == m.file {
			mappings[next].start = m.start
		} else {
			held = append(held, fmt.Sprintf("memory %x-%x as %s", m.start, m.end, m.file))
		}
	}
	return held, lines.Err()
}

// parseMapping reads the first fields of a line of /proc/PID/maps.
func parseMapping(line string) (start, end uint64, access string, offset uint64, err error) {
	field := func(separator string) (text string) {
		text, line, _ = strings.Cut(line, separator)
		return text
	}
	number := func(separator string) uint64 {
		value, failure := strconv.ParseUint(field(separator), 16, 64)
		err = cmp.Or(err, failure)
		return value
	}
	start, end, access, offset = number("-"), number(" "), field(" "), number(" ")
	return start, end, access, offset, err
}

// checkHoldings looks at a clone that has not run yet. An older snapshot has none to compare with.
func checkHoldings(cell *jail.Cell, parents map[int][]holding) error {
	for pid, want := range parents {
		got, err := readHoldings(cell, pid, nil)
		if err != nil {
			return fmt.Errorf("looking at the files of the clone's process %d: %w", pid, err)
		}
		if !slices.Equal(got, want) {
			want = asOnThisNode(cell, want)
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("the clone's process %d has %s, where its parent had %s", pid, firstNotIn(got, want), firstNotIn(want, got))
		}
	}
	return nil
}

// machinesFile matches the names in a jail that are the node's own, where a server can make no link.
var machinesFile = regexp.MustCompile(`^/(usr|opt|s?bin|lib|lib64)/`)

// asOnThisNode follows the links that this node has among those, and that the parent's had not.
func asOnThisNode(cell *jail.Cell, parents []holding) []holding {
	root, err := os.Open(cell.Path("/"))
	if err != nil {
		return parents
	}
	defer root.Close()
	held := slices.Clone(parents)
	for i, h := range held {
		_, file, _ := strings.Cut(h, " as ")
		quoted, _ := strconv.QuotedPrefix(file) // none if the file has no path
		if name, _ := strconv.Unquote(quoted); machinesFile.MatchString(name) {
			if real := realName(root, name); machinesFile.MatchString(real) {
				text, _ := describeFile(real)
				held[i] = strings.Replace(h, quoted, text, 1)
			}
		}
	}
	slices.Sort(held)
	return held
}

func firstNotIn(list, other []holding) holding {
	for _, held := range list {
		if _, found := slices.BinarySearch(other, held); !found {
			return held
		}
	}
	return "nothing"
}
