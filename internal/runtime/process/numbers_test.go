package process_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// warmWithWarnings also returns what the deploy warned of.
func warmWithWarnings(t *testing.T, fn manifest.Function, artifact []byte) (s *subject, warnings string, err error) {
	s = &subject{t: t, Runtime: newRuntime(t), fn: fn}
	contents, closer, err := s.Warm(t.Context(), fn, artifact, func(note runtime.Note) {
		if warning := note.Text; note.Warning {
			warnings += warning + "\n"
		}
	})
	if err == nil {
		s.contents = contents
		t.Cleanup(func() { closer.Close() })
	}
	return s, warnings, err
}

// repeats draws from clones of one of processtest's Numbers, and returns for each
// generator how many of its values had been seen before.
func repeats(t *testing.T, s *subject, clones, requests int) map[string]int {
	img, seen, counts := s.whole(), map[string]bool{}, map[string]int{}
	for range clones {
		clone := s.clone(img)
		draw := func(path, prefix string) {
			for line := range strings.Lines(ask(t, clone, request("GET", path, ""))) {
				name, _, _ := strings.Cut(prefix+line, " ")
				if counts[name] += 0; seen[prefix+line] {
					counts[name]++
				}
				seen[prefix+line] = true
			}
		}
		draw("/timer", "timer.")
		for range requests {
			draw("/draw", "")
		}
		clone.Kill()
	}
	for _, name := range []string{"sessionID", "tls"} {
		if _, drawn := counts[name]; !drawn {
			t.Fatalf("no %s among %v", name, counts)
		}
	}
	return counts
}

// Node.js runs Express with express-session, in a cluster under `npm start`, with
// a worker thread. Python runs in gunicorn's workers, under a script, and Java in
// Tomcat.
func TestClonesDrawDifferentNumbersWithNoHook(t *testing.T) {
	for _, language := range []string{"node", "python", "java", "go"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			bothWays(t, func(t *testing.T) {
				fn, artifact := processtest.Numbers(t, language)
				fn.CopyMemory, fn.DirtyBudgetBytes = !strings.HasSuffix(t.Name(), sharing), 1<<30
				s, warnings, err := warmWithWarnings(t, fn, artifact)
				if err != nil {
					t.Fatal(err)
				}
				counts := repeats(t, s, 8, 50)
				t.Logf("drew from %v", slices.Sorted(maps.Keys(counts)))
				for name, count := range counts {
					if count > 0 {
						t.Errorf("%s repeated %d times", name, count)
					}
				}
				if warned := strings.Contains(warnings, "the same numbers"); warned != (language == "go") || warned && !strings.Contains(warnings, "math/rand/v2") {
					t.Errorf("the warnings are %q", warnings)
				}
			})
		})
	}
}

// This shows that the test above can fail.
func TestWithoutTheAgentsNumbersRepeatAndTheDeployIsRefused(t *testing.T) {
	for language, names := range map[string]string{
		"node":   "sessionID tls key math uuid int context thread.math thread.tls timer.0",
		"python": "sessionID tls random unseeded",
		"java":   "sessionID tls math random splittable default sha1prng drbg newSplittable newSha1prng timer.local",
	} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			fn, artifact := processtest.Numbers(t, language)
			fn.Env[reseed.Switch] = "off"
			_, _, err := warmWithWarnings(t, fn, artifact)
			var finding preflight.Finding
			if !errors.As(err, &finding) || !strings.Contains(strings.ToLower(finding.Problem), "cannot renew "+language) {
				t.Fatalf("the deploy ended with %v", err)
			}
			fn.SharedGenerators = finding.Values
			counts := repeats(t, warm(t, fn, artifact), 3, 20) // three, since Python has two workers
			for name := range strings.FieldsSeq(names) {
				if counts[name] == 0 {
					t.Errorf("%s did not repeat", name)
				}
			}
		})
	}
}

func TestMathRandomIsRenewedWhateverTheSeedOfNodeJS(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Numbers(t, "node")
	fn.Command = []string{"node", "--random-seed=42", "server.js"}
	if counts := repeats(t, warm(t, fn, artifact), 2, 10); counts["math"] != 0 || counts["context"] != 0 {
		t.Errorf("repeats: %v", counts)
	}
}

// CRIU restores locked pages itself, and not through the pager.
func TestLockedPageThatForksDoNotInheritIsWipedToo(t *testing.T) {
	s := warmUnruly(t, "call('madvise', base + PAGE, 2 * PAGE, 18); call('mlock', base, 4 * PAGE)")
	expect(t, s.clone(s.whole()), "answer = look(0, 1), look(1, 2), look(3, 9)", "('intact', 'zeros', 'intact')")
}

// These libraries draw ahead, or once in a process. The sample makes an id with each in turn.
func TestIDsOfLibrariesDiffer(t *testing.T) {
	for _, library := range []string{"nanoid", "objectid", "v1", "v4", "v7"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			fn, artifact := processtest.Numbers(t, "node")
			fn.Command, fn.Sample.Path = []string{"node", "server.js"}, "/library/"+library
			s, warnings, err := warmWithWarnings(t, fn, artifact)
			if err != nil || strings.Contains(warnings, "in bulk") {
				t.Fatalf("the deploy ended with %v, and warned %q", err, warnings)
			}
			const random = len(`0123456789ab"}`) // the end, since some begin with the time
			first, second := ask(t, s.clone(s.whole()), fn.SampleRequest()), ask(t, s.clone(s.whole()), fn.SampleRequest())
			if first[len(first)-random:] == second[len(second)-random:] {
				t.Errorf("two clones made %s and %s", first, second)
			}
		})
	}
}

func TestRubysRandAndItsOpenSSLAreRenewed(t *testing.T) {
	testenv.Tool(t, "ruby")
	for _, id := range []string{"rand(2**128).to_s(16)", "OpenSSL::Random.random_bytes(16).unpack1('H*')"} {
		fn, artifact := processtest.Unruly(t)
		fn.Command = []string{"ruby", "-rsocket", "-ropenssl", "-e", `
			Socket.tcp_server_loop('127.0.0.1', 8080) do |client|
				nil until client.gets.to_s.strip.empty?
				id = ` + id + `
				client.write "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: #{id.size}\r\n\r\n#{id}"
				client.close
			end`}
		s, warnings, err := warmWithWarnings(t, fn, artifact)
		if err != nil || warnings != "" {
			t.Fatalf("with %s the deploy ended with %v, and warned %q", id, err, warnings)
		}
		if first := ask(t, s.clone(s.whole()), fn.SampleRequest()); first == ask(t, s.clone(s.whole()), fn.SampleRequest()) {
			t.Errorf("%s is the same in two clones", id)
		}
	}
}
