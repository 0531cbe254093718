package calls_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

// The callee dies while it has one sample's call, so the gateway answers that call with instance_failed.
func TestDeployOutlastsACallThatTheClusterFails(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		seats := s.function("seats")
		seats.Quota = 1
		s.deploy(seats)
		for name, mode := range map[string]manifest.CloneMode{"clones": manifest.CloneOn, "replicas": manifest.CloneOff} {
			var armed atomic.Bool
			armed.Store(true)
			s.paths.HandleFunc("/"+name, func(_ http.ResponseWriter, r *http.Request) {
				if armed.Swap(false) {
					if err := s.killInstanceOf("seats"); err != nil {
						t.Error(err)
					}
					<-r.Context().Done()
				}
			})
			s.place("seats", "s0-n1")
			checkout := s.function(name, "seats")
			checkout.AllowHosts, checkout.Clone.Mode, checkout.Clone.WarmupHosts = nil, mode, []string{"seats"}
			checkout.Sample.Path = "/?to=seats&last=" + url.QueryEscape(s.host.URL+"/"+name)
			if err := s.tryDeploy(checkout); err != nil || armed.Load() {
				t.Errorf("as %s, the deploy ended with %v; the callee was spared: %v", name, err, armed.Load())
			}
		}
	})
}

func TestSampleThatFailsByItsOwnCallFailsTheDeployAtOnceAndNamesTheCall(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		var samples atomic.Int32
		s.paths.HandleFunc("/count", func(http.ResponseWriter, *http.Request) { samples.Add(1) })
		s.deploy(s.function("pricing", "absent"))
		checkout := s.function("checkout", "absent", "pricing")
		checkout.Clone.Mode, checkout.Clone.WarmupHosts = manifest.CloneOn, slices.Concat(checkout.Calls, checkout.AllowHosts)
		for to, want := range map[string]string{
			"absent":         "its call to absent got 404 unknown_function",
			"pricing,absent": "its call to pricing got 500 from that function itself",
		} {
			checkout.Sample.Path = "/?copy=Forktree-Sample&to=" + to + "&first=" + url.QueryEscape(s.host.URL+"/count")
			err := s.tryDeploy(checkout)
			if sent := samples.Swap(0); err == nil || !strings.Contains(err.Error(), want) || sent != 1 {
				t.Errorf("after %d samples to %s the deploy ended with %v", sent, to, err)
			}
		}
	})
}

func (s *shop) killInstanceOf(function string) error {
	tree, err := s.Client().Tree(s.t.Context(), function)
	if err != nil || len(tree.Instances) != 1 || tree.Instances[0].Pid <= 1 {
		return fmt.Errorf("the instances are %v, %v", tree, err)
	}
	return syscall.Kill(int(tree.Instances[0].Pid), syscall.SIGKILL)
}
