package fleet

import (
	"bytes"
	"context"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"lukechampine.com/blake3"

	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

// The steps in this file measure what a machine's processor pays for work like
// a node's: hashes, small calls that are mostly wake-ups, and streams.
const (
	connections = 8                    // as an image has stripes
	callEvery   = 4 * time.Millisecond // on each; 2,000 a second in all, as at a busy node
	callBytes   = 600
	resendAfter = 200 * time.Millisecond // Linux's least
	streamsRamp = 400 * time.Millisecond // not counted, as windows and buffers fill
)

// A Usage is what the machine's cores did during a step, in seconds.
type Usage struct {
	Elapsed float64 `json:"elapsed_s"`
	Own     float64 `json:"own_cpu_s"`
	// All takes in the kernel, any tunnel, and what a hypervisor held back.
	All float64 `json:"all_cpu_s"`
}

// Calls are messages of callBytes, each answered with as many.
type Calls struct {
	Usage
	Count  int     `json:"count"`
	MeanMS float64 `json:"mean_ms"`
	// Stalled calls took resendAfter or more, as when a packet is lost.
	Stalled int `json:"stalled"`
	// LateMS is how long after its time a caller woke, on average.
	LateMS float64 `json:"late_ms"`
}

// CPUMicros is the machine's CPU time for one call made and one answered.
func (c Calls) CPUMicros() float64 { return 1e6 * c.All / float64(max(1, c.Count)) }

// Streams are several connections, all sending as fast as they can.
type Streams struct {
	Usage
	SentMB     float64 `json:"sent_mb"`
	ReceivedMB float64 `json:"received_mb"`
}

// Mbit is the mean of the two directions' rates.
func (s Streams) Mbit() float64 { return 4 * (s.SentMB + s.ReceivedMB) / max(s.Elapsed, 1e-3) }

// SentMbit is the rate outwards alone.
func (s Streams) SentMbit() float64 { return 8 * s.SentMB / max(s.Elapsed, 1e-3) }

// CPUMSPerMB is the machine's CPU time for a megabyte sent and one received.
func (s Streams) CPUMSPerMB() float64 { return 2000 * s.All / max(1, s.SentMB+s.ReceivedMB) }

// meterUsage starts a meter, and returns the function that reads it.
func meterUsage() func() Usage {
	own := func() float64 {
		var used unix.Rusage
		unix.Getrusage(unix.RUSAGE_SELF, &used)
		return time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
	}
	began, ownBefore, idleBefore := time.Now(), own(), host.IdleSeconds()
	return func() Usage {
		u := Usage{Elapsed: time.Since(began).Seconds(), Own: own() - ownBefore}
		// Busy time is only sampled at each tick, but idle time is measured.
		u.All = max(u.Own, u.Elapsed*float64(runtime.NumCPU())-(host.IdleSeconds()-idleBefore))
		return u
	}
}

// hashRate goes through more memory than a cache holds, a chunk at a time.
func hashRate(spell time.Duration) (megabytesPerCoreSecond float64) {
	memory := bytes.Repeat([]byte{1}, 32<<20)
	var hashed atomic.Int64
	var cores sync.WaitGroup
	began := time.Now()
	for range runtime.NumCPU() {
		cores.Go(func() {
			for time.Since(began) < spell {
				at := int(hashed.Add(snapshot.ChunkSize) % int64(len(memory)))
				blake3.Sum256(memory[at : at+snapshot.ChunkSize])
			}
		})
	}
	cores.Wait()
	return float64(hashed.Load()) / 1e6 / time.Since(began).Seconds() / float64(runtime.NumCPU())
}

// dialSeveral leaves out the connections that could not be made in time.
func dialSeveral(ctx context.Context, count int, addr func(i int) string, by time.Time) []net.Conn {
	conns := make([]net.Conn, count)
	var all sync.WaitGroup
	for i := range conns {
		all.Go(func() {
			if conn, err := dialProbe(ctx, addr(i), by); err == nil {
				conns[i] = conn
			}
		})
	}
	all.Wait()
	return slices.DeleteFunc(conns, func(conn net.Conn) bool { return conn == nil })
}

func measureCalls(conns []net.Conn) (c Calls) {
	var count, stalled, waited, late atomic.Int64
	var callers sync.WaitGroup
	began, usage := time.Now(), meterUsage()
	for i, conn := range conns {
		callers.Go(func() {
			message := bytes.Repeat([]byte{echo}, callBytes)
			for due := callEvery * time.Duration(i) / connections; time.Since(began) < callFor; due += callEvery {
				due = max(due, time.Since(began))
				time.Sleep(due - time.Since(began))
				sent := time.Since(began)
				conn.Write(message)
				if _, err := io.ReadFull(conn, message); err != nil {
					return
				}
				if count.Add(1); time.Since(began)-sent >= resendAfter {
					stalled.Add(1)
				}
				late.Add(int64(sent - due))
				waited.Add(int64(time.Since(began) - sent))
			}
		})
	}
	callers.Wait()
	c.Usage, c.Count, c.Stalled = usage(), int(count.Load()), int(stalled.Load())
	meanMS := func(sum *atomic.Int64) float64 { return float64(sum.Load()) / 1e6 / float64(max(1, c.Count)) }
	c.MeanMS, c.LateMS = meanMS(&waited), meanMS(&late)
	return c
}

// measureStreams sends until ctx ends, which closes the connections.
func measureStreams(ctx context.Context, conns []net.Conn, received *atomic.Int64) Streams {
	var sent atomic.Int64
	var senders sync.WaitGroup
	block := bytes.Repeat([]byte{stream}, snapshot.ChunkSize)
	for _, conn := range conns {
		senders.Go(func() {
			for n, err := 0, error(nil); err == nil; sent.Add(int64(n)) {
				n, err = conn.Write(block)
			}
		})
	}
	poll.Sleep(ctx, streamsRamp)
	sentBefore, receivedBefore, usage := sent.Load(), received.Load(), meterUsage()
	<-ctx.Done()
	s := Streams{usage(), float64(sent.Load()-sentBefore) / 1e6, float64(received.Load()-receivedBefore) / 1e6}
	senders.Wait()
	return s
}
