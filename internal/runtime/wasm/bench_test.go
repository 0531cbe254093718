package wasm_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

func median(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)/2]
}

// BenchmarkWarm is a deploy's work on the 600 MB checkout, compiling included.
func BenchmarkWarm(b *testing.B) {
	fn, module := wasmtest.Checkout(b, 600)
	for b.Loop() {
		r, _ := wasm.New(wasm.Config{})
		began := time.Now()
		contents, closer, err := r.Warm(b.Context(), fn, module, func(note runtime.Note) { b.Logf("%v: %s", time.Since(began), note.String()) })
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(contents.Memory.Size()>>20), "memory-MiB")
		b.ReportMetric(float64(contents.Code.Size()>>20), "code-MiB")
		b.ReportMetric(float64(len(contents.Hot)), "hot-chunks")
		closer.Close()
		r.Close()
	}
}

// BenchmarkFirstAnswer compares a cold start, from code already compiled, with
// a local clone. The clone must be at least 200 times sooner.
func BenchmarkFirstAnswer(b *testing.B) {
	fn, module := wasmtest.Checkout(b, 600)
	var cold time.Duration
	contents, closer, err := wasm.WarmAndVisit(wasmtest.Runtime(), fn, module, func(_ runtime.Instance, took time.Duration) { cold = took })
	if err != nil {
		b.Fatal(err)
	}
	defer closer.Close()
	s := subject{fn, imagetest.New(b, contents)}
	for _, waiting := range []int{0, 2} {
		b.Run(fmt.Sprint("waiting=", waiting), func(b *testing.B) {
			r, _ := wasm.New(wasm.Config{Waiting: waiting, Log: slog.New(slog.DiscardHandler)})
			defer r.Close()
			var times []time.Duration
			var private float64
			for b.Loop() {
				time.Sleep(50 * time.Millisecond) // the pool refills
				began := time.Now()
				instance, err := r.Clone(b.Context(), s.spec())
				if err == nil {
					_, err = instance.Invoke(context.Background(), nil, fn.SampleRequest())
				}
				if err != nil {
					b.Fatal(err)
				}
				times = append(times, time.Since(began))
				private = max(private, privateMB(b, instance.PID()))
				end(instance)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(millis(cold), "cold-ms")
			b.ReportMetric(millis(median(times)), "clone-ms")
			b.ReportMetric(float64(cold)/float64(median(times)), "times-sooner")
			b.ReportMetric(private, "private-MiB")
		})
	}
}

// BenchmarkRequests runs checkouts with uniform keys through one clone. With
// -benchtime 100000x it must stay under 64 MB, with no pause over 30 ms.
func BenchmarkRequests(b *testing.B) {
	for _, serviceMillis := range []string{"0", "3"} {
		b.Run("service_ms="+serviceMillis, func(b *testing.B) {
			fn, module := wasmtest.Checkout(b, 600)
			fn.Env["SERVICE_MS"] = serviceMillis
			measureRequests(b, newSubject(b, fn, module).clone(b))
		})
	}
}

// BenchmarkEmptyRequests is the cost of the hand-over and of the SDK.
func BenchmarkEmptyRequests(b *testing.B) { measureRequests(b, unruly(b).clone(b)) }

func measureRequests(b *testing.B, instance runtime.Instance) {
	header := http.Header{"Content-Type": {"application/json"}}
	var request, response, body []byte
	var times []time.Duration
	var private float64
	workerBefore, nodeBefore := processTime(b, instance.PID()), ownTime()
	b.ReportAllocs()
	for b.Loop() {
		body = fmt.Appendf(body[:0], `{"key":%d,"quantity":2}`, rand.Uint32())
		request = abi.AppendRequest(request[:0], "POST", "/", "test", header, body)
		began := time.Now()
		var err error
		if response, err = instance.Invoke(context.Background(), response[:0], request); err != nil {
			b.Fatal(err)
		}
		if times = append(times, time.Since(began)); len(times)%50 == 0 {
			private = max(private, privateMB(b, instance.PID()))
		}
	}
	b.ReportMetric(1000*millis(processTime(b, instance.PID())-workerBefore)/float64(b.N), "worker-cpu-µs")
	b.ReportMetric(1000*millis(ownTime()-nodeBefore)/float64(b.N), "node-cpu-µs")
	b.ReportMetric(1000*millis(median(times)), "p50-µs")
	b.ReportMetric(millis(slices.Max(times)), "worst-ms")
	b.ReportMetric(private, "private-MiB")
}

func ownTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// processTime is the processor time of all of a process's threads.
func processTime(t testing.TB, pid int) (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range paths {
		var thread time.Duration
		text, _ := os.ReadFile(path)
		if _, err := fmt.Sscan(string(text), &thread); err != nil {
			t.Fatal(err)
		}
		total += thread
	}
	return total
}

// BenchmarkFirstRequests shows the worker's processor time for a request as a
// new clone maps the image's pages and copies those that it writes.
func BenchmarkFirstRequests(b *testing.B) {
	fn, module := wasmtest.Checkout(b, 600)
	fn.Env["SERVICE_MS"] = "0"
	s, marks := newSubject(b, fn, module), []int{1, 10, 30, 100, 300, 1000, 3000, 6000}
	header, spent := http.Header{"Content-Type": {"application/json"}}, make([]time.Duration, len(marks))
	for b.Loop() {
		instance, served := s.clone(b), 0
		for i, mark := range marks {
			before, count := processTime(b, instance.PID()), mark-served
			for ; served < mark; served++ {
				body := fmt.Appendf(nil, `{"key":%d,"quantity":2}`, rand.Uint32())
				if _, err := instance.Invoke(context.Background(), nil, abi.AppendRequest(nil, "POST", "/", "test", header, body)); err != nil {
					b.Fatal(err)
				}
			}
			spent[i] += (processTime(b, instance.PID()) - before) / time.Duration(count)
		}
	}
	for i, mark := range marks {
		b.ReportMetric(1000*millis(spent[i])/float64(b.N), fmt.Sprintf("µs-to-%04d", mark))
	}
}
