package criu

import (
	"os"
	"testing"

	"github.com/checkpoint-restore/go-criu/v8/crit"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/fown"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/regfile"
)

func TestFileOfAProcessThatIsRootsInACloneIsRefused(t *testing.T) {
	for name, refused := range map[string]bool{
		"/proc/1/mem": true, "/proc/999/task/999/mem": true, "/image/proc/7": true,
		"/proc/1000/mem": false, "/image/proc/1001/stat": false, "/proc/meminfo": false, "/tmp/proc/1/mem": false,
	} {
		root, err := os.OpenRoot(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer root.Close()
		zero := new(uint32)
		owner := &fown.FownEntry{Uid: zero, Euid: zero, Signum: zero, PidType: zero, Pid: zero}
		file := &fdinfo.FileEntry{Type: fdinfo.FdTypes_REG.Enum(), Id: zero, Reg: &regfile.RegFileEntry{Id: zero, Flags: zero, Pos: new(uint64), Fown: owner, Name: &name}}
		if err = root.MkdirAll(Images, 0o700); err == nil {
			err = (&splitter{root: root}).encode("files.img", &crit.CriuImage{Magic: "FILES", Entries: []*crit.CriuEntry{{Message: file}}})
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := Check(root); (err != nil) != refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
