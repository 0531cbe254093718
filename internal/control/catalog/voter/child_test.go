package voter

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func TestMemberInheritsTheRaceDetectorsOptionsAndNothingElse(t *testing.T) {
	options := os.Getenv("GORACE") + " exitcode=67"
	t.Setenv("GORACE", options)
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", startLone(t, 0).child.Load().process.Pid))
	must(t, err)
	inherited := slices.DeleteFunc(strings.Split(string(environment), "\x00"), func(v string) bool {
		return v == "" || strings.HasPrefix(v, "GOMAXPROCS=")
	})
	if !slices.Equal(inherited, []string{"GORACE=" + options}) {
		t.Errorf("it has %q", inherited)
	}
}

// etcd does not flush its note of how far the log is confirmed, so a member that is killed may have applied more.
func TestRestartedMembersDatabaseMayBeAheadOfWhatIsConfirmedButNotOfItsLog(t *testing.T) {
	t.Parallel()
	const voters = 3 // of which one runs, so nothing more is confirmed
	for _, beyondTheLog := range []uint64{0, 1} {
		f, err := openFolder(t.TempDir())
		must(t, err)
		defer f.close()
		s, err := genesis(f.path, voters)
		must(t, err)
		s.Entries, s.Confirmed = slices.Repeat([]entry{{Term: s.Term}}, checkpointEntries+1), checkpointEntries
		must(t, f.install(s, 1))
		applied, err := withVoters(f.path, &state{DB: s.DB, DBIndex: s.lastIndex() + beyondTheLog, DBTerm: s.Term}, voters)
		must(t, err)
		must(t, os.WriteFile(datadir.ToBackendFileName(f.current()), applied.DB, 0o600))
		must(t, os.MkdirAll(filepath.Join(f.path, socketsDir), 0o700))

		var said strings.Builder
		config := childConfig{ID: 1, Cluster: s.Cluster, Voters: voters, Data: f.current(), Quota: quotaBytes}
		c, err := startChild(f, config, slog.New(slog.NewTextHandler(&said, nil)))
		must(t, err)
		defer c.kill()
		lone{t: t}.await("a checkpoint or the member's end", func() bool {
			select {
			case <-c.exited:
				return true
			default:
				return f.read().DBIndex == applied.DBIndex
			}
		})
		c.kill()
		sound, disk := beyondTheLog == 0, f.read()
		if strings.Contains(said.String(), "is damaged") == sound || (disk.DBIndex == applied.DBIndex) != sound || disk.Damage != "" {
			t.Errorf("with the database %d beyond the log, the checkpoint is at %d, with damage %q, and the member said %s",
				beyondTheLog, disk.DBIndex, disk.Damage, &said)
		}
	}
}
