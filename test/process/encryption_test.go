package process_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// python has the unruly server run code, and returns its answer.
func python(t *testing.T, gateway, code string) (answer string) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		response, err := http.Post(gateway+"/function/unruly/", "text/plain", strings.NewReader(code))
		check(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if answer = string(body); response.StatusCode == http.StatusTooManyRequests {
			return errors.New(answer)
		} else if response.StatusCode != http.StatusOK || err != nil {
			t.Fatalf("%s, %v: %s", response.Status, err, body)
		}
		return nil
	})
	return answer
}

// heldFiles keeps files open, so that those which are deleted can still be searched.
type heldFiles map[uint64]*os.File // by inode

func (h heldFiles) add(folder string) heldFiles {
	filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		var stat unix.Stat_t
		if err == nil && entry.Type().IsRegular() && unix.Stat(path, &stat) == nil && h[stat.Ino] == nil {
			if file, err := os.Open(path); err == nil {
				h[stat.Ino] = file
			}
		}
		return nil
	})
	return h
}

// search names the files that hold any of the samples, and closes them all.
func (h heldFiles) search(samples [][]byte) (names []string) {
	for _, file := range h {
		contents, _ := io.ReadAll(file)
		if file.Close(); slices.ContainsFunc(samples, func(sample []byte) bool { return bytes.Contains(contents, sample) }) {
			names = append(names, file.Name())
		}
	}
	return names
}

// storeInTheClear leaves a node's copy as a version without encryption would have.
func storeInTheClear(t *testing.T, node *local.Node, id string) {
	path := clustertest.CopyPath(node, id)
	file, err := snapshot.OpenFile(path, node.StorageKey())
	check(t, err)
	defer file.Close()
	store, err := snapshot.OpenStore(filepath.Dir(path), nil)
	check(t, err)
	w, err := store.Create(file.Manifest())
	check(t, err)
	defer w.Close()
	for _, i := range file.Order() {
		check(t, file.WithChunk(i, w.Add))
	}
	check(t, w.Commit())
}

func TestNoHeapCanBeReadInADataFolder(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	// Random bytes are stored as they are, with no compression to hide them.
	fn.Env["BEFORE"] = `heap = os.urandom(16 << 20); open("/tmp/file", "wb").write(os.urandom(256 << 10))`
	home := t.TempDir()
	formerToken := filepath.Join(t.TempDir(), "token")
	check(t, os.WriteFile(formerToken, []byte(identity.NewToken()), 0o600))
	cluster := clustertest.Start(t, local.Config{Home: home, Sites: []int{2}, Args: []string{"--former-token-file=" + formerToken}, Customize: func(spec *local.NodeSpec) {
		spec.Env = append(spec.Env, "TMPDIR="+home)
	}})

	seen, deployed, watched := heldFiles{}, make(chan struct{}), make(chan struct{})
	go func() {
		defer close(watched)
		for t.Context().Err() == nil {
			select {
			case <-deployed:
				return
			case <-time.After(time.Millisecond):
				seen.add(home)
			}
		}
	}()
	id := clustertest.Deploy(t, cluster, fn, artifact).Snapshot
	const show = `answer = " ".join(part[:24].hex() for part in [heap[n << 21:] for n in range(8)] + [open("/tmp/file", "rb").read()[128 << 10:]])`
	shown := python(t, cluster.Gateways()[0], show)
	close(deployed)
	<-watched
	var samples [][]byte
	for word := range strings.FieldsSeq(shown) {
		sample, err := hex.DecodeString(word)
		check(t, err)
		samples = append(samples, sample)
	}
	if names := seen.add(home).search(samples); len(names) > 0 {
		t.Errorf("the heap can be read in %v", names)
	}
	if kind := python(t, cluster.Gateways()[0], `answer = os.popen("stat -f -c %T /run/images").read().strip()`); kind != "tmpfs" {
		t.Errorf("the checkpoint's files are on %q", kind)
	}

	// Copies from before encryption are read, and encrypted.
	for _, node := range cluster.Nodes {
		check(t, node.Kill())
		storeInTheClear(t, node, id)
	}
	if names := (heldFiles{}).add(home).search(samples); len(names) != 2 {
		t.Fatalf("the search finds copies in the clear only in %v", names)
	}
	expectEncrypted := func() {
		t.Helper()
		clustertest.Restart(t, cluster.Nodes...)
		if again := python(t, cluster.Gateways()[1], show); again != shown {
			t.Errorf("the heap was %s, and is %s", shown, again)
		}
		clustertest.Eventually(t, func() error {
			if names, sound := (heldFiles{}).add(home).search(samples), clustertest.SoundCopies(cluster, id); len(names) > 0 || len(sound) != 2 {
				return fmt.Errorf("the heap can be read in %v, and sound copies are on %v", names, sound)
			}
			return nil
		})
	}
	expectEncrypted()

	// So are copies from before the join token was changed.
	for _, node := range cluster.Nodes {
		check(t, node.Kill())
	}
	check(t, os.WriteFile(formerToken, []byte(cluster.JoinToken()), 0o600))
	check(t, cluster.SetJoinToken(identity.NewToken()))
	expectEncrypted()
}
