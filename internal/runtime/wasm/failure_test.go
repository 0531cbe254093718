package wasm_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bytecodealliance/wasmtime-go/v48"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func TestBadGuestCostsOneRequestAndOneInstance(t *testing.T) {
	s := unruly(t)
	bystander := s.clone(t)
	for _, c := range []struct {
		uri     string
		outcome error
		says    string
	}{
		{"/spin", runtime.ErrTimeout, "timeout"},
		{"/crash", runtime.ErrCrashed, "wasm trap"},
		{"/trap", runtime.ErrCrashed, "out of bounds"},
		{"/exit", runtime.ErrCrashed, "exited with status 3"},
		{"/hog", runtime.ErrCrashed, "wasm trap"},
		{"/recurse", runtime.ErrCrashed, "call stack exhausted|unreachable"}, // the native stack ends first, or Go's if it is preempted
	} {
		t.Run(c.uri[1:], func(t *testing.T) {
			s := s
			if c.outcome == runtime.ErrTimeout {
				s.fn.Timeout, s.fn.Grace = 200*time.Millisecond, 200*time.Millisecond
			}
			clone := s.clone(t)
			if _, err := wasmtest.Get(clone, c.uri); !errors.Is(err, c.outcome) || !regexp.MustCompile(c.says).MatchString(err.Error()) {
				t.Errorf("got %v, want %v with %q", err, c.outcome, c.says)
			}
			awaitGone(t, clone)
			if _, err := wasmtest.Get(clone, "/"); !errors.Is(err, runtime.ErrNotStarted) {
				t.Errorf("the next request got %v", err)
			}
			get(t, bystander, "/")
		})
	}
}

// The instance may hold other requests' work, so it goes on, as net/http does.
func TestPanicOrOversizedResponseCostsOnlyItsRequest(t *testing.T) {
	var log bytes.Buffer
	r, _ := wasm.New(wasm.Config{Log: slog.New(slog.NewTextHandler(&log, nil))})
	defer r.Close()
	clone, err := r.Clone(t.Context(), unruly(t).spec())
	if err != nil {
		t.Fatal(err)
	}
	says := map[string]string{"/panic": "on purpose", "/bytes?n=2000000": "max_body_kb", "/goexit": ""}
	for uri := range says {
		if response, err := wasmtest.Get(clone, uri); !errors.Is(err, runtime.ErrBadResponse) {
			t.Errorf("%s: got status %d and %v", uri, response.Status, err)
		}
		if got := get(t, clone, "/next"); got != "GET test /next\n" {
			t.Errorf("the request after %s got %q", uri, got)
		}
	}
	end(clone)
	for uri, why := range says {
		if !strings.Contains(log.String(), why) {
			t.Errorf("the log does not say %q of %s: %s", why, uri, &log)
		}
	}
}

func TestNotStartedIsOnlySaidWhenTrue(t *testing.T) {
	s := unruly(t)
	invoke := func(clone runtime.Instance, uri string) <-chan error {
		outcome := make(chan error, 1)
		go func() {
			_, err := wasmtest.Get(clone, uri)
			outcome <- err
		}()
		return outcome
	}

	frozen := s.clone(t)
	syscall.Kill(frozen.PID(), syscall.SIGSTOP)
	eventually(t, "it has stopped", func() bool { return processState(frozen.PID()) == "T" })
	outcome := invoke(frozen, "/")
	time.Sleep(20 * time.Millisecond) // either order must give the same outcome
	syscall.Kill(frozen.PID(), syscall.SIGKILL)
	if err := <-outcome; !errors.Is(err, runtime.ErrNotStarted) {
		t.Errorf("killed before it read the request: got %v", err)
	}

	busy := s.clone(t)
	idle := processTime(t, busy.PID())
	outcome = invoke(busy, "/spin")
	eventually(t, "it spins", func() bool { return processTime(t, busy.PID()) > idle+100*time.Millisecond })
	syscall.Kill(busy.PID(), syscall.SIGKILL)
	if err := <-outcome; !errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("killed while it had the request: got %v", err)
	}
}

// processState is the letter that ps shows, or "" if there is no such process.
func processState(pid int) (state string) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, rest, _ := strings.Cut(string(stat), ") ")
	fmt.Sscan(rest, &state)
	return state
}

func TestOutputIsLoggedWithinBounds(t *testing.T) {
	log := value(os.Create(t.TempDir() + "/log"))
	defer log.Close()
	r, _ := wasm.New(wasm.Config{Log: slog.New(slog.NewTextHandler(log, nil))})
	defer r.Close()
	clone, err := r.Clone(t.Context(), unruly(t).spec())
	if err != nil {
		t.Fatal(err)
	}
	defer end(clone)
	began, text := time.Now(), ""
	for floods := 0; floods < 10 && !strings.Contains(text, "dropped"); floods++ { // drops are reported a second later
		get(t, clone, "/flood")
		text = string(value(os.ReadFile(log.Name())))
	}
	const recordShare = 1.1 // a record is longer than its line
	allowed := (2 + time.Since(began).Seconds()) * (1 << 20) * recordShare
	if !strings.Contains(text, "function=unruly") || !strings.Contains(text, "dropped") || float64(len(text)) > allowed {
		t.Errorf("floods of 8 MB left %d bytes of log: %.200s", len(text), text)
	}
}

func wantWarmError(t *testing.T, ctx context.Context, fn manifest.Function, module []byte, says string) {
	t.Helper()
	if _, _, err := wasmtest.Runtime().Warm(ctx, fn, module, nil); err == nil || !strings.Contains(err.Error(), says) {
		t.Errorf("got %v, want an error with %q", err, says)
	}
	if left := children(); len(left) > 0 {
		t.Errorf("processes %v are left", left)
	}
}

func TestBadWarmUps(t *testing.T) {
	for start, says := range map[string]string{
		"panic":     `after printing "panic: on purpose"`,
		"spin":      "raise warmup_timeout",
		"hog":       "raise memory_limit_mb",
		"bad-clone": "trying a clone",
	} {
		t.Run(start, func(t *testing.T) {
			fn, module := wasmtest.Unruly(t)
			if fn.Env["START"] = start; start == "spin" {
				fn.WarmupTimeout = 300 * time.Millisecond
			}
			wantWarmError(t, t.Context(), fn, module, says)
		})
	}
	t.Run("failing sample", func(t *testing.T) {
		fn, module := wasmtest.Unruly(t)
		fn.Sample.Path = "/fetch?url=http://example.com/"
		wantWarmError(t, t.Context(), fn, module, "status 502")
	})
	t.Run("cancelled", func(t *testing.T) {
		fn, module := wasmtest.Unruly(t)
		fn.Env["START"] = "spin"
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		wantWarmError(t, ctx, fn, module, "deadline exceeded")
	})
}

func TestFunctionWithAnEarlierSDKIsRefused(t *testing.T) {
	fn, _ := wasmtest.Unruly(t)
	module := assemble(t, `(module (memory (export "memory") 1) (func (export "forktree_handle") (param i32))
		(data (i32.const 0) "\00github.com/forktree/forktree/sdk.Handle\00"))`)
	wantWarmError(t, t.Context(), fn, module, "forktree new --update-sdk")
}

func assemble(t *testing.T, text string) []byte {
	t.Helper()
	module, err := wasmtime.Wat2Wasm(text)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

func TestBadModules(t *testing.T) {
	r, _ := wasm.New(wasm.Config{}) // keeps these out of the shared runtime's cache
	defer r.Close()
	const memory, handler = `(memory (export "memory") 1)`, `(func (export "forktree_handle") (param i32))`
	whole := assemble(t, "(module"+memory+handler+")")
	for says, module := range map[string][]byte{
		"not a WebAssembly module":     []byte("\x7fELF"),
		"cut short":                    whole[:len(whole)-2],
		"not valid WebAssembly":        assemble(t, `(module (func (result i32)))`),
		"call sdk.Handle":              assemble(t, "(module"+memory+`(func (export "_start")))`),
		"forktree_handle(i32)":         assemble(t, "(module"+memory+`(func (export "forktree_handle")))`),
		"does not export its memory":   assemble(t, "(module"+handler+")"),
		"imports env.f":                assemble(t, `(module (import "env" "f" (func))`+memory+handler+")"),
		"forktree::nothing":            assemble(t, `(module (import "forktree" "nothing" (func))`+memory+handler+")"),
		"--update-sdk":                 assemble(t, `(module (import "forktree" "sql" (func (param i32 i32 i32) (result i32)))`+memory+handler+")"),
		"without calling respond":      whole,
		"does not fit memory_limit_mb": assemble(t, `(module (memory (export "memory") 60000)`+handler+")"),
		"outside its memory": assemble(t, `(module (import "forktree" "respond" (func $r (param i32 i32)))`+memory+
			`(func (export "forktree_handle") (param i32) (call $r (i32.const -1) (i32.const 8))))`),
	} {
		if _, _, err := r.Warm(t.Context(), manifest.NewCloned("bad"), module, nil); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want an error with %q", err, says)
		}
	}
}

// The guest interface's own example shows that no Go is needed.
func TestDocumentedGuest(t *testing.T) {
	page, err := os.ReadFile("../../../docs/guest-interface.md")
	if err != nil {
		t.Fatal(err)
	}
	_, text, _ := strings.Cut(string(page), "```wat\n")
	text, _, _ = strings.Cut(text, "```")
	dir, fn := t.TempDir(), manifest.NewCloned("tiny")
	fn.Module = "tiny.wasm"
	if err := os.WriteFile(filepath.Join(dir, fn.Module), assemble(t, text), 0o600); err != nil {
		t.Fatal(err)
	}
	module, err := wasm.Build(t.Context(), dir, fn)
	if err != nil {
		t.Fatal(err)
	}
	r, _ := wasm.New(wasm.Config{})
	defer r.Close()
	inBothWays(t, func(t *testing.T, adjust func(*manifest.Function)) {
		fn := fn
		adjust(&fn)
		s := deployedOn(t, r, fn, module, 0)
		for range 2 {
			// Its counter is a global: the start function made it 1, and the sample 2.
			if got := get(t, s.start(t), "/"); got != "call 3" {
				t.Errorf("got %q", got)
			}
		}
	})
}
