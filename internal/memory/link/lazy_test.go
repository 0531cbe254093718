package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
)

// lazyOnly returns a parent that refuses bulk streams, and tells how many chunks a link has asked for so far.
func lazyOnly(t *testing.T, f *imagetest.Feeder, asked func(int)) func(net.Conn, string) {
	var chunks [][]byte
	for i := range f.Image.Manifest().Chunks() {
		chunks = append(chunks, sealed(t, f, i))
	}
	return func(conn net.Conn, _ string) {
		defer conn.Close()
		if h, err := readHello(conn); err != nil || h.role != source.Lazy {
			return
		}
		conn.Write(appendFrame(nil, frameAccept))
		for count, buf := 0, make([]byte, snapshot.MaxSealedSize); ; {
			kind, body, err := readFrame(conn, buf)
			if err != nil {
				return
			}
			if kind == frameWant {
				count++
				asked(count)
				conn.Write(appendFrame(nil, frameChunk, chunks[binary.BigEndian.Uint32(body)]))
			}
		}
	}
}

// Each of a site's nodes would bring in the same chunks, which their bulk streams share.
func TestLazyLinkLeavesMostOfTheCodeToPeers(t *testing.T) {
	const codeChunks = 4 * timingChunks
	contents, _ := imagetest.Synthetic(1, 1<<20, 0.5)
	contents.Code = io.NewSectionReader(bytes.NewReader(bytes.Repeat([]byte{1}, codeChunks*snapshot.ChunkSize)), 0, codeChunks*snapshot.ChunkSize)
	for name, c := range map[string]struct {
		peers       int
		least, most int
	}{
		"alone":       {0, codeChunks, codeChunks},
		"with a peer": {1, timingChunks, timingChunks + 1}, // a link that is made again also asks for what the last left open
	} {
		t.Run(name, func(t *testing.T) {
			child := imagetest.Empty(t, contents)
			var tooMany atomic.Bool
			parent := lazyOnly(t, child, func(count int) { tooMany.CompareAndSwap(false, count > c.most) })
			feed := source.Feed{Stripes: [][]string{{listen(t, parent)}}, Lazy: []string{listen(t, parent)}}
			for range c.peers {
				feed.Peers = append(feed.Peers, listen(t, parent))
			}
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { tcpClient().NewFetch(child.Image.Manifest(), feed, child.Image).Run(ctx) })
			defer running.Wait()
			defer stop()

			for deadline := time.Now().Add(time.Minute); child.Image.Count() < c.least; time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the link brought %d chunks, not %d", child.Image.Count(), c.least)
				}
			}
			if time.Sleep(100 * time.Millisecond); tooMany.Load() {
				t.Errorf("a link asked for more than %d chunks", c.most)
			}
		})
	}
}
