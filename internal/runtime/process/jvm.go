package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"regexp"
	goruntime "runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/sys/poll"
)

// parentJVMOptions go before the manifest's own, which win. The listener is for dropGarbage. With the trap limits, HotSpot
// also compiles the branches that the parent never took, as buyers and a generator's renewal do. That slows pure
// computing by up to 80%, but each clone would otherwise compile for seconds. See journal/decisions/keeping-compiled-code.md.
// dropGarbage leaves the heap 60% full, and at G1's usual 45% each clone would mark all of it after its first collection.
const parentJVMOptions = "-XX:+StartAttachListener -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 " +
	"-XX:InitiatingHeapOccupancyPercent=70"

// collectorThreads goes by the heap, where HotSpot goes by the machine. On 32 cores each clone
// would else restore some 40 threads for its collector. See journal/decisions/start-cost.md.
func collectorThreads(memoryLimit int64) string {
	const bytesEach, least = 256 << 20, 2
	// HotSpot takes one for each of the first eight cores, and five for each further eight.
	cores := int64(goruntime.NumCPU())
	if threads := max(memoryLimit/bytesEach, least); threads < min(cores, 8+(cores-8)*5/8) {
		return fmt.Sprint(" -XX:ParallelGCThreads=", threads)
	}
	return ""
}

const (
	// uncommitDelay outlasts the 100 ms for which G1 keeps the regions that it has given up.
	uncommitDelay = 200 * time.Millisecond
	// tidyPeriod is just over the 5 s after which HotSpot frees its compilers' scratch memory, and lets their idle threads go.
	tidyPeriod = 5200 * time.Millisecond
	// maxJVMAnswer is in bytes.
	maxJVMAnswer = 4096
)

// adviseOnHeap returns what to add to a server's last words, if they say that its heap was full.
func adviseOnHeap(lastWords string, fn manifest.Function) string {
	if !strings.Contains(lastWords, "OutOfMemoryError") {
		return ""
	}
	return fmt.Sprintf("; raise memory_limit_mb, which is %d: without -Xmx, Java's heap gets 70%% of that", fn.MemoryLimitBytes>>20)
}

// dropGarbage keeps a JVM's garbage out of the snapshot, of which it would be as much as
// half. A full collection shrinks the heap to what is live. A second, with the JVM's own
// settings again, grows it as any does, by pages that nobody has touched.
//
// It then lets the JVM tidy up after its compilers, which each clone would else do before its first request.
// A JVM that takes no commands is left as it is.
func (w *warmup) dropGarbage(ctx context.Context, parent *instance, compiledAt time.Time) error {
	tmp, err := os.OpenRoot(parent.cell.Path("/tmp"))
	if err != nil {
		return err
	}
	defer tmp.Close()
	names, _ := fs.Glob(tmp.FS(), ".java_pid*") // the pattern is well formed
	for _, name := range names {
		vm := jvm{tmp, name}
		least, leastErr := vm.ratio("MinHeapFreeRatio")
		most, mostErr := vm.ratio("MaxHeapFreeRatio")
		if leastErr != nil || mostErr != nil {
			continue
		}
		err := errors.Join(vm.do("setflag", "MinHeapFreeRatio", "0"), vm.do("setflag", "MaxHeapFreeRatio", "0"), vm.do("jcmd", "GC.run"))
		poll.Sleep(ctx, uncommitDelay)
		parent.awaitRest(ctx, parentRestLimit)
		if err := errors.Join(err, vm.do("setflag", "MaxHeapFreeRatio", most), vm.do("setflag", "MinHeapFreeRatio", least), vm.do("jcmd", "GC.run")); err != nil {
			return fmt.Errorf("collecting the JVM's garbage: %w; -XX:+DisableAttachMechanism leaves that out", err)
		}
		poll.Sleep(ctx, time.Until(compiledAt.Add(tidyPeriod)))
	}
	return nil
}

// A jvm is the socket on which HotSpot takes the commands of tools such as jcmd.
type jvm struct {
	tmp  *os.Root
	name string
}

var ratioFlag = regexp.MustCompile(`^-XX:\w+=(\d+)\n`)

func (vm jvm) ratio(flag string) (string, error) {
	answer, err := vm.ask("printflag", flag)
	if match := ratioFlag.FindStringSubmatch(answer); match != nil {
		return match[1], nil
	}
	return "", errors.Join(err, fmt.Errorf("the JVM has no flag %s", flag))
}

func (vm jvm) do(words ...string) error {
	_, err := vm.ask(words...)
	return err
}

// ask waits for as long as the JVM lives.
func (vm jvm) ask(words ...string) (string, error) {
	socket, err := vm.tmp.OpenFile(vm.name, unix.O_PATH, 0) // the server must not lead the node to another's
	if err != nil {
		return "", err
	}
	defer socket.Close()
	conn, err := net.Dial("unix", fmt.Sprint("/proc/self/fd/", socket.Fd()))
	if err != nil {
		return "", err
	}
	defer conn.Close()
	message := [5]string{"1"} // the protocol's version, a command and three arguments
	copy(message[1:], words)
	if _, err := io.WriteString(conn, strings.Join(message[:], "\x00")+"\x00"); err != nil {
		return "", err
	}
	reply, err := io.ReadAll(io.LimitReader(conn, maxJVMAnswer))
	answer, succeeded := strings.CutPrefix(string(reply), "0\n")
	if err == nil && !succeeded {
		err = fmt.Errorf("it answered %q with %q", words, reply)
	}
	return answer, err
}
