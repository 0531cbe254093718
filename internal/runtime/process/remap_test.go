package process_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/image/pager"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

var (
	remapClones = flag.Int("remap.clones", 20, "clones that each case of the memory fuzzer tries")
	remapFor    = flag.Duration("remap.for", 0, "how long each case goes on trying more")
)

func TestThreadsThatReallocKeepTheirMemory(t *testing.T) { remapInClones(t, "realloc", 0) }

// A fork that races with the freeing of memory may leave the pager unsure of a
// page. Here it does in about one clone in five; a pager that always gave up must not pass.
func TestFuzzedMemoryMapMatchesItsModel(t *testing.T) { remapInClones(t, "fuzz", 0.6) }

// remapInClones has each of many new clones of the remapper do its work once.
func remapInClones(t *testing.T, work string, mayBeUnsure float64) {
	for _, mode := range []string{"lazy", "full", "lazy-shared", "full-shared"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			fn, artifact := processtest.Remapper(t)
			fn.ShareMemory = strings.HasSuffix(mode, "shared")
			s := warm(t, fn, artifact)
			whole := s.whole()
			clones, unsure := 0, 0
			for began := time.Now(); clones < *remapClones || time.Since(began) < *remapFor; clones++ {
				img, done := whole, func() {}
				if strings.HasPrefix(mode, "lazy") {
					feeder, stop := s.lazy()
					img, done = feeder.Image, func() { stop(); feeder.Image.Close() }
				}
				in, uri := s.clone(img), fmt.Sprintf("/%s/%d", work, rand.Uint32())
				raw, err := in.Invoke(t.Context(), nil, request("GET", uri, ""))
				in.Kill()
				<-in.Gone()
				done()
				if err != nil && strings.Contains(err.Error(), pager.ErrUnsure.Error()) {
					unsure++
				} else if answer, _ := abi.ParseResponse(raw); string(answer.Body) != "ok" {
					t.Errorf("%s: %s (error: %v)", uri, answer.Body, err)
				}
			}
			t.Logf("%d clones, of which %d were killed because the pager was unsure", clones, unsure)
			if float64(unsure) > mayBeUnsure*float64(clones) {
				t.Error("that is too many")
			}
		})
	}
}
