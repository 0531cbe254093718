package criu

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/regfile"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/criu/specimen"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestCloneThatIsGivenAnotherFileThanItsParentsNeverRuns(t *testing.T) {
	testenv.Need(t, os.Geteuid() == 0, "root")
	testenv.Tool(t, "criu")
	testenv.Tool(t, "cc")
	tool, err := Find(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		file, want string
		mislead    func(*regfile.RegFileEntry)
	}{
		{os.DevNull, `fd/0 as "/dev/zero" r-`, func(f *regfile.RegFileEntry) { f.Name = new("/dev/zero") }},
		{os.DevNull, `fd/0 as "/dev/null" rw`, func(f *regfile.RegFileEntry) { f.Flags = new(f.GetFlags() | unix.O_RDWR) }},
		{specimen.Path, `"/app/twin"`, func(f *regfile.RegFileEntry) { f.Name = new("/app/twin") }},
	} {
		err := ErrNothingLazy
		for n := 0; n < Tries && errors.Is(err, ErrNothingLazy); n++ {
			err = restoreMisled(t, tool, c.file, c.mislead)
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}

// restoreMisled changes what the specimen's checkpoint says of a file.
func restoreMisled(t *testing.T, tool *Tool, name string, mislead func(*regfile.RegFileEntry)) error {
	j, err := tool.NewJail()
	if err != nil {
		return err
	}
	defer j.Close()
	if err := errors.Join(installSpecimen(j), j.Root.Link(specimen.Path[1:], "app/twin")); err != nil {
		return err
	}
	var memory bytes.Buffer
	checkpoint, err := tool.saveSpecimen(t.Context(), j, &memory)
	if err != nil {
		return err
	}
	s := splitter{root: j.Root}
	files, err := s.decode("files.img", &fdinfo.FileEntry{})
	if err != nil {
		return err
	}
	for _, entry := range files.Entries {
		if file := entry.Message.(*fdinfo.FileEntry).GetReg(); file.GetName() == name {
			mislead(file)
		}
	}
	if err := s.encode("files.img", files); err != nil {
		return err
	}
	return tool.restoreSpecimen(t.Context(), j, checkpoint, memory.Bytes())
}

func TestMappingsAreComparedHoweverTheKernelHasSplitThem(t *testing.T) {
	describe := func(maps string) string {
		held, err := describeMappings(strings.NewReader(maps), nil)
		if err != nil {
			t.Fatal(err)
		}
		return strings.Join(held, "\n")
	}
	whole := describe("1000-3000 r--p 00000000 00:01 7     /app/data\n3000-4000 rw-p 00000000 00:00 0     [anon:a / b]\n")
	for maps, same := range map[string]bool{
		"1000-2000 r--p 00000000 00:02 9     /app/data\n2000-3000 r--p 00001000 00:02 9     /app/data\n": true,
		"1000-3000 r--p 00001000 00:01 7     /app/data\n":                                                false,
		"1000-3000 r--s 00000000 00:01 7     /app/data\n":                                                false,
		"1000-3000 r--p 00000000 00:01 7     /etc/data\n":                                                false,
	} {
		if got := describe(maps); (got == whole) != same {
			t.Errorf("%s\nagainst %s", got, whole)
		}
	}
}
