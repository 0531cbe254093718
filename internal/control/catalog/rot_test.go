package catalog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// rot flips a bit of the function's record in a running voter's database, if it is there.
func (p *process) rot() (found bool) {
	paths, err := filepath.Glob(filepath.Join(p.config.Dir, "etcd/data-*/member/snap/db"))
	must(p.t, err)
	content, err := os.ReadFile(paths[0])
	must(p.t, err)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	must(p.t, err)
	defer file.Close()
	sound, flipped := []byte(`"spec":{`), 0
	for at := range content {
		if bytes.HasPrefix(content[at:], sound) {
			_, err := file.WriteAt([]byte(`"spec";{`), int64(at))
			must(p.t, err)
			flipped++
		}
	}
	return flipped > 0
}

// publishLongAgo returns a generation that is on every voter's disk, and has been read back from it.
func (c *cluster) publishLongAgo(t *testing.T) int64 {
	writer := c.join("writer")
	want := writer.publish(t, 1).Generation
	time.Sleep(time.Second)
	for _, p := range c.voters {
		if len(c.voters) > 1 { // each start scrubs its own database, and its donor's
			p.kill()
			c.start()
		}
	}
	time.Sleep(5 * time.Second)
	return want
}

func TestRotInARunningVoterIsRepairedAndDoesNotSpread(t *testing.T) {
	for name, voters := range map[string]int{"one voter": 1, "three voters": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, voters, 0).start()
			want := c.publishLongAgo(t)
			rotten := c.leader()
			eventually(t, "the record", rotten.rot)
			for _, p := range c.votersBut(rotten) {
				p.kill()
				c.start()
			}
			rotten.await("is damaged")
			for _, p := range c.voters {
				reader, _ := c.joinThrough(p, "reader-"+p.config.Name)
				if got := reader.generation(t); got != want {
					t.Errorf("%s has generation %d, want %d", p.config.Name, got, want)
				}
			}
		})
	}
}

func TestRottenRecordIsNotServed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	reader := c.join("reader")
	want := c.publishLongAgo(t)
	eventually(t, "the record", c.voters[0].rot)
	if got := reader.generation(t); got != want {
		t.Errorf("generation %d, want %d", got, want)
	}
}

func TestRecordThatRotsAsItIsWrittenIsNotServed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	writer := c.join("writer")
	want := writer.publish(t, 1).Generation
	eventually(t, "the record", c.voters[0].rot)
	time.Sleep(time.Second)
	if got := writer.generation(t); got != want {
		t.Errorf("generation %d, want %d", got, want)
	}
}
