package catalog

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

var mistakeSeeds = flag.Uint64("mistakes", 2, "how many sequences of operators' mistakes each test draws")

// An operator draws steps and mistakes, and notes the writes that were confirmed.
type operator struct {
	*cluster
	random    *rand.Rand
	confirmed []string            // secrets' names
	copies    map[*process][]disk // from each time that all had stopped
	disksFill bool
}

// drawMistakes runs a sequence for each seed. Every other cluster begins with one voter.
func drawMistakes(t *testing.T, disksFill bool, run func(*operator)) {
	for seed := range *mistakeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := &operator{cluster: newCluster(t, 3, 0), random: rand.New(rand.NewPCG(seed, 1)), copies: map[*process][]disk{}}
			if o.disksFill = disksFill; disksFill {
				o.mountSmallDisks()
			}
			if founder := o.anyVoter(); seed%2 == 1 {
				founder.startAlone()
				must(t, o.write(forever))
				o.stopAndCopy()
			}
			o.start()
			must(t, o.write(forever))
			run(o)
		})
	}
}

func (o *operator) mountSmallDisks() {
	for _, p := range o.voters {
		disk := o.t.TempDir()
		must(o.t, syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=128m"))
		o.t.Cleanup(func() { syscall.Unmount(disk, syscall.MNT_DETACH) })
		p.config.Dir = filepath.Join(disk, p.config.Name)
	}
}

// fill leaves a voter's disk with no room, or with enough for only a part of its start.
func (o *operator) fill(p *process) (makeRoom func()) {
	filler, err := os.Create(filepath.Join(filepath.Dir(p.config.Dir), "filler"))
	must(o.t, err)
	defer filler.Close()
	var disk syscall.Statfs_t
	must(o.t, syscall.Fstatfs(int(filler.Fd()), &disk))
	room := []int64{0, 8 << 10, 1 << 20, 9 << 20}[o.random.IntN(4)]
	o.t.Log("full but for", room, "bytes:", p.config.Name)
	must(o.t, syscall.Fallocate(int(filler.Fd()), 0, 0, int64(disk.Bavail)*disk.Frsize-room))
	return func() { must(o.t, os.Remove(filler.Name())) }
}

func (o *operator) anyVoter() *process { return o.voters[o.random.IntN(len(o.voters))] }

func (o *operator) anyCopy(p *process) disk { return o.copies[p][o.random.IntN(len(o.copies[p]))] }

func (o *operator) stopAndCopy() {
	o.killAll()
	for _, p := range o.voters {
		o.copies[p] = append(o.copies[p], p.saveDisk())
	}
}

func (o *operator) write(patience time.Duration) error {
	config, ctx := nodeConfig{Name: "writer", Addr: "127.0.0.1:0", Token: o.token}, within(o.t, patience)
	for _, p := range o.voters {
		config.Join = append(config.Join, p.config.Addr)
	}
	catalog, peers, err := config.open(ctx, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer client{catalog, peers}.stop()
	name := newID()
	if err = catalog.PutSecret(ctx, Command{}, name, nil); err == nil {
		o.confirmed = append(o.confirmed, name)
	}
	return err
}

// spoil does one thing to the disk of a voter while all are down.
func (o *operator) spoil(p *process) {
	mistake := []string{"empty", "old", "corrupt", "empty and alone", "oldest and alone"}[o.random.IntN(5)]
	o.t.Log("mistake:", p.config.Name, mistake)
	switch kind, _, _ := strings.Cut(mistake, " "); kind {
	case "empty":
		p.restoreDisk(nil)
	case "old":
		p.restoreDisk(o.anyCopy(p))
	case "oldest":
		p.restoreDisk(o.copies[p][0])
	case "corrupt":
		files := p.saveDisk()
		for path, content := range files {
			if strings.HasSuffix(path, "checkpoint") && !strings.Contains(path, "/replaced/") {
				content[len(content)-1]++
			}
		}
		p.restoreDisk(files)
	}
	for i := 0; i < 2 && strings.HasSuffix(mistake, "alone"); i++ {
		p.startAlone()
		p.awaitAny("starting etcd", "stopped:")
		p.kill()
	}
}

func (p *process) awaitAny(texts ...string) {
	eventually(p.t, fmt.Sprint(p.config.Name, " to say one of ", texts), func() bool {
		return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(p.output(), text) })
	})
}

// lacking returns those of the writes that the running catalog does not have.
func (o *operator) lacking(writes []string) []string {
	reader := o.join("writer")
	defer reader.stop()
	_, err := reader.Begin(patient(o.t))
	must(o.t, err)
	return slices.DeleteFunc(slices.Clone(writes), func(name string) bool { _, has := reader.View().Secrets[name]; return has })
}

var stateFolder = regexp.MustCompile(`^(.*/)data-\d+/`)

// folderWith returns the files of a voter's own folder, or of one that it has set aside, which mention a write.
func (o *operator) folderWith(write string) (found disk) {
	for _, p := range o.voters {
		files := p.saveDisk()
		for path, content := range files {
			folder := stateFolder.FindStringSubmatch(path)
			if folder == nil || !bytes.Contains(content, []byte(write)) {
				continue
			}
			found = disk{}
			for path, content := range files {
				if strings.HasPrefix(path, folder[0]) {
					found[filepath.Join(o.voters[0].config.Dir, "etcd", strings.TrimPrefix(path, folder[1]))] = content
				}
			}
			return found
		}
	}
	return nil
}

func TestNoMistakeWithOneDiskLosesAConfirmedWrite(t *testing.T) {
	t.Parallel()
	drawMistakes(t, false, (*operator).spoilOneDiskAtATime)
}

func TestWhatAnyDiskHeldCanBeGotBackWhateverTheMistakesAndFlags(t *testing.T) {
	t.Parallel()
	drawMistakes(t, false, (*operator).spoilAllAndGoBack)
}

func TestFullDisksMakeNoMistakeWorse(t *testing.T) {
	if t.Parallel(); testenv.Isolated(t) {
		drawMistakes(t, true, (*operator).spoilOneDiskAtATime)
		drawMistakes(t, true, (*operator).spoilAllAndGoBack)
	}
}

func (o *operator) spoilOneDiskAtATime() {
	for range 5 {
		o.stopAndCopy()
		bad := o.anyVoter()
		if !o.disksFill || o.random.IntN(3) > 0 {
			o.spoil(bad)
		}
		if o.disksFill {
			makeRoom := o.fill(bad)
			for _, p := range o.voters {
				p.start()
			}
			must(o.t, o.write(forever))
			makeRoom()
		}
		o.start()
		if lost := o.lacking(o.confirmed); len(lost) > 0 {
			o.t.Fatalf("%d of %d confirmed writes are lost", len(lost), len(o.confirmed))
		}
		must(o.t, o.write(forever))
	}
}

func (o *operator) spoilAllAndGoBack() {
	var held []string
	for range 4 {
		o.stopAndCopy()
		o.makeAnyMistakes()
		held = slices.DeleteFunc(slices.Clone(o.confirmed), func(write string) bool { return o.folderWith(write) == nil })
		makeRoom := func() {}
		if o.disksFill {
			makeRoom = o.fill(o.anyVoter())
		}
		for _, p := range o.voters {
			p.start()
		}
		o.t.Log("the write:", o.write(6*time.Second)) // the voters may well refuse to start
		o.killAll()
		makeRoom()
		if slices.ContainsFunc(held, func(write string) bool { return o.folderWith(write) == nil }) {
			o.t.Fatal("a start has deleted the last copy of a confirmed write")
		}
	}
	folders := map[string]disk{}
	for _, write := range held {
		folders[write] = o.folderWith(write)
	}
	for len(held) > 0 {
		wanted := held[0]
		for _, p := range o.voters {
			p.restoreDisk(folders[wanted].movedTo(o.voters[0], p))
			p.config.Recover, p.config.AcceptLoss = true, ""
		}
		o.start()
		if held = o.lacking(held); slices.Contains(held, wanted) {
			o.t.Fatal("the folder that holds a write did not bring it back")
		}
		o.killAll()
	}
}

// makeAnyMistakes spoils any number of disks, or restores a backup, and draws each voter's flags.
func (o *operator) makeAnyMistakes() {
	from := o.anyVoter()
	backup, toAll := o.anyCopy(from), o.random.IntN(4)
	for _, p := range o.voters {
		switch {
		case toAll == 0:
			p.restoreDisk(backup.movedTo(from, p))
		case toAll == 1: // no volume is mounted
			p.restoreDisk(nil)
		case o.random.IntN(3) > 0:
			o.spoil(p)
		}
		p.config.Recover, p.config.AcceptLoss = o.random.IntN(3) == 0, ""
		if advice := regexp.MustCompile(p.config.Name + ` holds catalog (\w+)`).FindStringSubmatch(p.output()); advice != nil && o.random.IntN(2) == 0 {
			p.config.AcceptLoss = advice[1]
		}
		o.t.Log("flags:", p.config.Name, p.config.Recover, p.config.AcceptLoss, "for all:", toAll)
	}
}
