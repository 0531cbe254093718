package process_test

import (
	"testing"

	"github.com/forktree/forktree/internal/memory/image"
)

// holedHeap has 4 MB each of the bytes 1 to 5. Between them are an unmapped hole, an untouched one, a wide one and a guard.
const holedHeap = `MB, HOLE = 1 << 20, 256 << 10
HEAP = call("mmap", 1024 * MB, 32 * MB, 3, 0x100022, -1, 0)
call("madvise", HEAP, 32 * MB, mmap.MADV_NOHUGEPAGE)
RUNS = [HEAP + 4*MB*i + before for i, before in enumerate([0, HOLE, 2*HOLE, 2*HOLE + MB, 3*HOLE + MB])]
for i, run in enumerate(RUNS):
    ctypes.memset(run, i + 1, 4 * MB)
call("munmap", RUNS[1] - HOLE, HOLE)
call("munmap", RUNS[3] - MB, MB)
call("mprotect", RUNS[4] - HOLE, HOLE, 0)
CODE = call("mmap", 2048 * MB, MB, 7, 0x100022, -1, 0)
ctypes.memset(CODE, 9, MB)
def mappings(start, end):
    with open("/proc/self/maps") as table:
        lines = [(*(int(word, 16) for word in line.split()[0].split("-")), line.split()[1], "/memfd:" in line) for line in table]
    return [((high - low) // HOLE, access, shared) for low, high, access, shared in lines if start <= low < end]`

func TestHeapWithSmallHolesIsOneMappingWithTheSameBytes(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, holedHeap)
	lazy, _ := s.lazy()
	for _, img := range []*image.Image{lazy.Image, s.onStandby()} {
		in := s.clone(img)
		expect(t, in, `answer = mappings(HEAP, RUNS[4] + 1)`, "[(50, 'rw-p', True), (16, 'rw-p', True), (1, '---p', False), (16, 'rw-p', True)]")
		expect(t, in, `answer = [set(ctypes.string_at(run, 4 * MB)) for run in RUNS], set(ctypes.string_at(RUNS[2] - HOLE, HOLE))`,
			"([{1}, {2}, {3}, {4}, {5}], {0})")
		expect(t, in, `ctypes.memset(call("mmap", RUNS[1] - HOLE, HOLE, 3, 0x32, -1, 0), 8, HOLE // 2)
ctypes.memset(RUNS[2] - HOLE, 8, HOLE)
answer = sorted(set(ctypes.string_at(RUNS[1] - HOLE - 1, HOLE + 2)))`, "[0, 1, 2, 8]")
		expect(t, in, `ctypes.memset(CODE, 8, 1); answer = mappings(CODE, CODE + 1), set(ctypes.string_at(CODE + 1, MB - 1))`, "([(4, 'rwxp', True)], {9})")
	}
}

func TestChangedPagesOfAClassArchiveAreSharedAndThoseOfOtherFilesAreNot(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, holedHeap+`
FILES = {"/tmp/classes.jsa": 3072 * MB, "/tmp/table": 3088 * MB}
for name, at in FILES.items():
    with open(name, "w+b") as file:
        file.write(b"".join(bytes([i]) * MB for i in range(5)))
        file.flush()
        call("mmap", at, 4 * MB, 3, 0x100002, file.fileno(), MB)
    ctypes.memset(at + MB - PAGE, 7, MB + PAGE)
    ctypes.memset(at + 3 * MB, 8, PAGE)`)
	lazy, _ := s.lazy()
	for _, img := range []*image.Image{lazy.Image, s.onStandby()} {
		in := s.clone(img)
		expect(t, in, `answer = [[shared for _, _, shared in mappings(at, at + 4 * MB)] for at in FILES.values()]`, "[[False, True, False], [False]]")
		expect(t, in, `answer = {str([sorted(set(ctypes.string_at(at + i * MB, MB))) for i in range(4)]) for at in FILES.values()}`,
			"{'[[1, 7], [7], [3], [4, 8]]'}")
	}
}
