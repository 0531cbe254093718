package process_test

import (
	"encoding/json"
	"fmt"
	"maps"
	goruntime "runtime"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// stateWith returns the subject's state with some fields replaced. A nil value takes one out.
func (s *subject) stateWith(fields map[string]any) []byte {
	var state map[string]any
	if err := json.Unmarshal(s.contents.State, &state); err != nil {
		s.t.Fatal(err)
	}
	maps.Copy(state, fields)
	maps.DeleteFunc(state, func(_ string, value any) bool { return value == nil })
	return must(json.Marshal(state))
}

func (s *subject) fitWith(fields map[string]any) runtime.Fit {
	return <-s.Fit(snapshot.Manifest{State: s.stateWith(fields)})
}

// ofRelease gives the fields by which a snapshot looks as those of releases 0.1 and 0.2 do.
func ofRelease(remark string) map[string]any {
	return map[string]any{"Format": nil, "Architecture": nil, "CRIU": nil, "Replica": nil, "Arch": goruntime.GOARCH + remark}
}

func TestNodeWithAnEarlierCRIUIsUnfit(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "pass")
	var state struct{ CRIU [2]int }
	if err := json.Unmarshal(s.contents.State, &state); err != nil || state.CRIU[0] < 3 {
		t.Fatalf("the state has no version of CRIU (%v): %s", err, s.contents.State)
	}
	major, minor := state.CRIU[0], state.CRIU[1]
	for version, fits := range map[[2]int]bool{{major, minor}: true, {major - 1, 99}: true, {major, minor + 1}: false, {major + 1, 0}: false} {
		err := s.fitWith(map[string]any{"CRIU": version}).Err
		if fits != (err == nil) || !fits && !strings.Contains(err.Error(), fmt.Sprintf("taken by CRIU %d.%d", version[0], version[1])) {
			t.Errorf("a snapshot of CRIU %v on a node with %v: %v", version, state.CRIU, err)
		}
	}
}

func TestReplicasNeedOnlyWhatStartsThem(t *testing.T) {
	t.Parallel()
	fn, artifact := unrulyFolder(t, "pass")
	fn.Command[0] = "python3"
	s := packaged(t, fn, artifact)
	var state map[string]any
	if err := json.Unmarshal(s.contents.State, &state); err != nil || !strings.Contains(fmt.Sprint(state["Program"]), "/usr/bin/python3") {
		t.Errorf("the state does not name the command's program (%v): %s", err, s.contents.State)
	}
	elsewhere := map[string]any{"Kernel": "2.6", "CPU": []string{"avx1024"}, "CRIU": []int{99, 0}, "Files": map[string]string{"/": "0"}}
	if err := s.fitWith(elsewhere).Err; err != nil {
		t.Error(err)
	}
	for want, fields := range map[string]map[string]any{
		"needs /usr/bin/python0": {"Program": []string{"/usr/bin/python0"}},
		"taken on s390x":         {"Architecture": "s390x"},
		"upgrade forktree":       {"Format": 99},
	} {
		if err := s.fitWith(fields).Err; !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestSnapshotOfTheLastReleaseIsCloned(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "pass")
	s.contents.State = s.stateWith(ofRelease(" by a forktree later than 0.1, which has a /dev/shm for each clone"))
	if fit := s.fitWith(nil); fit.Err != nil || fit.ColdOnly {
		t.Fatalf("its fit is %+v", fit)
	}
	expect(t, s.clone(s.whole()), "answer = look(0, PAGES)", "intact")
}

func TestSnapshotOfTheFirstReleaseGivesReplicasWithoutItsFaults(t *testing.T) {
	t.Parallel()
	config := v1.Config{Volumes: map[string]struct{}{"/data": {}, "/var/cache/shop": {}}}
	older := func(before string) *subject {
		fn, bundle := unrulyImage(t, config, before, texts("data/.keep", ""))
		fn.ScratchVolumes = []string{"/data"} // so that the deploy passes, as it did then
		s := warm(t, fn, bundle)
		s.contents.State, s.fn.ScratchVolumes = s.stateWith(ofRelease("")), nil
		return s
	}
	s := older("pass")
	if fit := s.fitWith(nil); fit.Err != nil || !fit.ColdOnly {
		t.Fatalf("its fit is %+v", fit)
	}
	img := s.whole()
	if _, err := s.Clone(t.Context(), runtime.CloneSpec{Function: s.fn, Image: img}); err == nil {
		t.Error("it was cloned")
	}
	in := s.replica(img)
	expect(t, in, `open("/dev/shm/seats", "w"); answer = os.path.exists("/tmp/seats")`, "False")
	expect(t, in, `answer = float(os.stat("/app/server.py").st_ino) == float(os.stat("/app/state.py").st_ino)`, "False")
	expect(t, in, `open("/data/order", "w")`, refused(syscall.EROFS))
	expect(t, in, `open("/var/cache/shop/page", "w")`, "")

	s = older(`log = open("/data/log", "a")`)
	_, err := s.Start(t.Context(), runtime.CloneSpec{Function: s.fn, Image: s.whole()})
	if !strings.Contains(fmt.Sprint(err), "Volumes (/data)") {
		t.Errorf("with a file open in a Volume, the start gave %v", err)
	}
}
