package process_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/oracle"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/oci"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// warmAsShipped warms an example with its own manifest and heap, and a checkout from a container image.
func warmAsShipped(b *testing.B, name string, serviceMillis int) (s *subject, artifact []byte) {
	fn, artifact := processtest.AsShipped(b, name)
	fn.Env["SERVICE_MS"], fn.Env["NODE_OPTIONS"] = fmt.Sprint(serviceMillis), "--expose-gc"
	if slices.Contains(checkouts, name) {
		fn, artifact = asImage(b, name, fn)
	}
	began := time.Now()
	s = warm(b, fn, artifact)
	s.grow = func(int64) bool { return true }
	fmt.Printf("%s: warmed in %.1f s; %d MB of memory, %.1f MB of code, %d hot chunks\n",
		name, time.Since(began).Seconds(), s.contents.Memory.Size()>>20, float64(s.contents.Code.Size())/(1<<20), len(s.contents.Hot))
	return s, artifact
}

func asImage(b *testing.B, name string, fn manifest.Function) (manifest.Function, []byte) {
	built, saved, err := bench.Build(b.Context(), "../../../examples/"+name)
	if err != nil {
		b.Fatal(err)
	}
	fn.Image, fn.Build, fn.Command = built.Image, built.Build, built.Command
	bundle, release, err := oci.Fetch(b.Context(), &fn, saved, nil)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(release)
	return fn, bundle
}

func (s *subject) coldStart(b *testing.B, artifact []byte) runtime.Instance {
	in, err := process.ColdStart(b.Context(), s.Runtime, s.fn, artifact)
	if err != nil {
		b.Fatal(err)
	}
	return in
}

func kill(all ...runtime.Instance) {
	for _, in := range all {
		in.Kill()
		<-in.Gone()
	}
}

// BenchmarkStart times the way to a first answer, or to the last of eight.
func BenchmarkStart(b *testing.B) {
	for _, name := range append([]string{"checkout-java"}, examples...) {
		b.Run(name, func(b *testing.B) {
			s, artifact := warmAsShipped(b, name, 0)
			img := s.onStandby()
			measure := func(name string, atOnce int, before func(), start func(b *testing.B) runtime.Instance) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						b.StopTimer()
						before()
						b.StartTimer()
						started := make([]runtime.Instance, atOnce)
						var all sync.WaitGroup
						for i := range started {
							all.Go(func() {
								started[i] = start(b)
								ask(b, started[i], s.fn.SampleRequest())
							})
						}
						all.Wait()
						b.StopTimer()
						kill(started...)
						b.StartTimer()
					}
				})
			}
			clone := func(*testing.B) runtime.Instance { return s.clone(img) }
			idle := func() { // as a node is before a spike
				s.Runtime.(runtime.Readier).Ready(img)
				time.Sleep(300 * time.Millisecond)
			}
			measure("cold", 1, func() {}, func(b *testing.B) runtime.Instance { return s.coldStart(b, artifact) })
			measure("first", 1, func() { img.Close(); img = s.onStandby(); idle() }, clone)
			measure("local", 1, idle, clone)
			measure("eight", 8, idle, clone)
			var wake func() runtime.Instance
			measure("spare", 1, func() { wake = s.spare(img); idle() }, func(*testing.B) runtime.Instance { return wake() })
		})
	}
}

// BenchmarkCloneAgainstServer compares a new clone of a checkout with that server when it
// has been started in the ordinary way, and is warm. Both get the same client.
func BenchmarkCloneAgainstServer(b *testing.B) {
	for _, name := range checkouts {
		b.Run(name, func(b *testing.B) {
			s, artifact := warmAsShipped(b, name, 0)
			img := s.whole()
			b.Run("server", func(b *testing.B) {
				measureServer(b, func() runtime.Instance {
					in := s.coldStart(b, artifact)
					throughput(b, in, 10*time.Second)
					return in
				})
			})
			b.Run("clone", func(b *testing.B) { measureServer(b, func() runtime.Instance { return s.clone(img) }) })
		})
	}
}

// measureServer reports medians over b.N instances.
func measureServer(b *testing.B, start func() runtime.Instance) {
	figures := map[string][]float64{}
	note := func(unit string, value float64) { figures[unit] = append(figures[unit], value) }
	for b.Loop() {
		in := start()
		took := make([]time.Duration, 1000)
		for i := range took {
			took[i] = buy(b, in)
		}
		slices.Sort(took)
		note("first-p50-µs", float64(took[499].Microseconds()))
		note("first-p99-µs", float64(took[989].Microseconds()))
		note("first-own-MB", float64(runtime.PrivateBytes(in.PID())>>20))
		throughput(b, in, 5*time.Second)
		note("requests/s", throughput(b, in, 3*time.Second))
		note("later-own-MB", float64(runtime.PrivateBytes(in.PID())>>20))
		began := time.Now()
		ask(b, in, request("GET", "/checksum?collect=1&count=0", ""))
		note("collection-ms", time.Since(began).Seconds()*1000)
		kill(in)
	}
	b.ReportMetric(0, "ns/op")
	for unit, values := range figures {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], unit)
	}
}

// throughput keeps eight requests open, and returns the answers in a second.
func throughput(b *testing.B, in runtime.Instance, during time.Duration) float64 {
	var answers atomic.Int64
	var lanes sync.WaitGroup
	for range 8 {
		lanes.Go(func() {
			for began := time.Now(); time.Since(began) < during && !b.Failed(); answers.Add(1) {
				buy(b, in)
			}
		})
	}
	lanes.Wait()
	return float64(answers.Load()) / during.Seconds()
}

var shippedCheckout = oracle.New(oracle.Settings{HeapMB: 600, Incompressible: 0.3, Lookups: 20, DataSeed: 1})

// buy times a checkout of any key, and checks its answer.
func buy(b *testing.B, in runtime.Instance) time.Duration {
	asked := oracle.Request{Key: rand.Uint64(), Quantity: 2}
	message := request("POST", "/", string(asked.AppendBody(nil, 0)))
	began := time.Now()
	raw, err := in.Invoke(context.Background(), nil, message)
	took := time.Since(began)
	if err == nil {
		answer, _ := abi.ParseResponse(raw)
		_, err = shippedCheckout.Check(asked, answer.Body)
	}
	if err != nil {
		b.Error(err)
	}
	return took
}

// BenchmarkHold sends a clone one 3 ms checkout after another. Whatever more each takes is
// time that an instance is paid for and cannot sell in.
func BenchmarkHold(b *testing.B) {
	for _, name := range checkouts {
		b.Run(name, func(b *testing.B) {
			s, _ := warmAsShipped(b, name, 3)
			in := s.clone(s.whole())
			defer kill(in)
			var took []time.Duration
			ran, waited := scheduling(in.PID())
			for b.Loop() {
				took = append(took, buy(b, in))
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
			ranAfter, waitedAfter := scheduling(in.PID())
			b.ReportMetric(float64((ranAfter-ran).Microseconds())/float64(len(took)), "server-cpu-µs")
			b.ReportMetric(float64((waitedAfter-waited).Microseconds())/float64(len(took)), "server-queued-µs")
		})
	}
}

// scheduling returns how long a process's threads have run, and have waited for a core.
func scheduling(pid int) (ran, waited time.Duration) {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, file := range files {
		var r, w time.Duration
		text, _ := os.ReadFile(file) // the thread may have ended
		fmt.Sscan(string(text), &r, &w)
		ran, waited = ran+r, waited+w
	}
	return ran, waited
}
