package process_test

import (
	"os"
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

func TestHolesInTmpTakeNoRoom(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `sparse = os.open("/tmp/cache", os.O_RDWR | os.O_CREAT)
os.pwrite(sparse, b"head", 0); os.pwrite(sparse, b"middle", 100 << 20); os.ftruncate(sparse, 200 << 20)`)
	if size := s.contents.Code.Size(); size > 50<<20 {
		t.Errorf("the snapshot's files take %d MB", size>>20)
	}
	expect(t, s.clone(s.whole()), `stat = os.fstat(sparse)
answer = os.pread(sparse, 5, 0), os.pread(sparse, 7, (100 << 20) - 1), stat.st_size >> 20, stat.st_blocks < 10000`, `(b'head\x00', b'\x00middle', 200, True)`)
}

func TestHolesInAnImagesRootCountAgainstTheLimit(t *testing.T) {
	t.Parallel()
	fn, bundle := unrulyImage(t, v1.Config{}, `open("/cache", "w").truncate(200 << 20)`)
	fn.MemoryLimitBytes = 128 << 20
	refusedFor("/cache, which is 200 MB long")(t, fn, bundle)
}

func TestCheckpointIsBoundedByTheMemoryLimit(t *testing.T) {
	t.Parallel()
	if enabled, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil || strings.Contains(string(enabled), "[never]") {
		t.Skip("only huge pages can be read at no cost")
	}
	fn, artifact := processtest.Unruly(t)
	fn.MemoryLimitBytes, fn.Env["BEFORE"] = 64<<20, `table = mmap.mmap(-1, 512 << 20, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
table.madvise(mmap.MADV_HUGEPAGE)
sum(table[::2 << 20])`
	contents, closer, err := newRuntime(t).Warm(t.Context(), fn, artifact, nil)
	if err == nil { // a later CRIU may leave such pages out
		defer closer.Close()
		if size := contents.Memory.Size(); size > 2*fn.MemoryLimitBytes {
			t.Errorf("the snapshot has %d MB", size>>20)
		}
	} else if !strings.Contains(err.Error(), "larger than the server's limit on memory") {
		t.Error(err)
	}
}

const deepFiles = `os.chdir("/tmp")
for _ in range(400):
    os.mkdir("d" * 255); os.chdir("d" * 255)
for n in range(1500):
    os.close(os.open(str(n), os.O_CREAT))
os.chdir("/")`

func TestNodeKeepsABoundedListOfAServersFiles(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = deepFiles
	refusedFor("too many files, or their paths are too long")(t, fn, artifact)

	s := warmUnruly(t, "pass")
	warnings := make(chan string, 10)
	s.Runtime = process.New(process.Config{Output: func(_, _, line string) {
		if strings.Contains(line, "writes to files") {
			warnings <- line
		}
	}})
	defer s.Close()
	in := s.clone(s.whole())
	time.Sleep(3 * time.Second) // for its first look, which is not waited for
	expect(t, in, deepFiles, "")
	select {
	case line := <-warnings:
		if !strings.Contains(line, "too many to list") {
			t.Error(line)
		}
	case <-time.After(time.Minute):
		t.Error("the node has not given up on them")
	}
}
