// Unruly is a function for tests. These paths misbehave:
//
//	/spin  /panic  /crash (a panic in another goroutine)  /goexit
//	/trap  /exit  /hog (memory)  /recurse  /flood (the log)
//	/forge (the platform's headers; its body shows the request's)
//
// These report or act: /random, /generators, /leftovers, /quote, /clock, /self, /process, /pool, /memory, /garbage?kb=N,
// /paced-garbage?kb=N, /hoard?kb=N, /count, /crumbs, /collect, /cancelled, /sleep?ms=N&say=S, /bytes?n=N, /fetch?url=U, /head?url=U,
// /transport?url=U, /dial?network=N&address=A, /blab?after=N (the secret "key"),
// /stream?type=T&n=N and /file. Any other path echoes the request.
//
// work.go has the paths that leave work behind. It, loops.go, basket.go and contract.go have the kinds of BACKGROUND work.
//
// START=panic, spin or hog spoils the warm-up, START=bad-clone the after-clone
// hook, and START=holes leaves a heap full of small gaps.
package main

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	oldrand "math/rand"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"github.com/forktree/forktree/sdk"
)

var (
	snapshotAt       time.Time
	requests, births int
	kept             [][]byte
	garbage          []byte
)

var misdeeds = map[string]func(){
	"spin": func() {
		for {
			requests++
		}
	},
	"hog": func() {
		for {
			kept = append(kept, make([]byte, 8<<20))
		}
	},
	"panic":   func() { panic("on purpose") },
	"crash":   func() { go panic("on purpose"); select {} },
	"goexit":  runtime.Goexit,
	"trap":    func() { *(*byte)(unsafe.Add(unsafe.Pointer(&requests), 3<<30)) = 1 },
	"exit":    func() { os.Exit(3) },
	"recurse": func() { requests = recurse(0) },
	"flood": func() {
		for range 2000 {
			fmt.Println(strings.Repeat("x", 4000))
		}
	},
	"holes": func() {
		for range 1 << 20 {
			kept = append(kept, make([]byte, 64))
		}
		for i := 0; i < len(kept); i += 64 { // one gap in every 4 KiB
			kept[i] = nil
		}
	},
}

func recurse(depth int) int {
	if depth < 0 {
		return 0
	}
	return recurse(depth+1) + 1
}

func init() {
	if misdeed := misdeeds[os.Getenv("START")]; misdeed != nil {
		misdeed()
	}
	startBackground(os.Getenv("BACKGROUND"), os.Getenv("URL"))
	startProgram(os.Getenv("BACKGROUND"), os.Getenv("URL"))
	_, _ = oldrand.Uint64(), rand.Uint64() // both are in use before the snapshot
	sdk.BeforeSnapshot(func() { snapshotAt, requests = time.Now(), 0 })
	sdk.AfterClone(func() {
		births++
		if os.Getenv("START") == "bad-clone" {
			panic("on purpose")
		}
	})
	sdk.Handle(http.HandlerFunc(serve))
}

func main() {}

func serve(w http.ResponseWriter, r *http.Request) {
	requests++
	number := func(name string) int {
		n, _ := strconv.Atoi(r.FormValue(name))
		return n
	}
	switch name := strings.TrimPrefix(r.URL.Path, "/"); name {
	case "random":
		fmt.Fprintln(w, oldrand.Uint64(), rand.Uint64(), cryptorand.Text(), maphash.String(maphash.MakeSeed(), ""))
	case "generators":
		for _, generator := range generators {
			fmt.Fprintln(w, generator.Uint64())
		}
	case "leftovers":
		leftovers(w, r)
	case "quote":
		quote(w, r)
	case "clock":
		fmt.Fprintln(w, int64(time.Since(snapshotAt)), time.Now().UnixNano()-snapshotAt.UnixNano())
	case "self":
		fmt.Fprintln(w, sdk.Identity(), births, requests)
	case "process":
		host, _ := os.Hostname()
		fmt.Fprintln(w, host, os.Getpid())
	case "in-basket":
		fmt.Fprint(w, len(basket.buyers))
	case "poster":
		fmt.Fprint(w, poster)
	case "seat":
		fmt.Fprint(w, seatMap.Uint64())
	case "count":
		count(w, r)
	case "pool":
		fmt.Fprint(w, pool.Get())
	case "memory":
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		fmt.Fprintln(w, stats.NumGC, stats.Sys)
	case "collect":
		debug.SetGCPercent(10)
	case "garbage":
		for range number("kb") {
			garbage = append(make([]byte, 0, 1<<10), byte(len(garbage)))
		}
	case "paced-garbage": // as from a handler that makes calls
		for range number("kb") / 256 {
			garbage = make([]byte, 256<<10)
			fill(garbage)
			time.Sleep(time.Millisecond)
		}
	case "hoard":
		kept = append(kept, make([]byte, number("kb")<<10))
		fill(kept[len(kept)-1])
	case "crumbs":
		for range 8192 {
			garbage = append(make([]byte, 0, 64), 1)
		}
	case "sleep":
		time.Sleep(time.Duration(number("ms")) * time.Millisecond)
		fmt.Fprint(w, r.FormValue("say"))
	case "cancelled":
		time.Sleep(time.Millisecond)
		fmt.Fprint(w, r.Context().Err())
	case "forge":
		w.Header().Set("Forktree-Instance", "forged")
		w.Header().Set("Forktree-Request-Id", "forged")
		r.Header.Write(w)
	case "stream":
		w.Header().Set("Content-Type", r.FormValue("type"))
		for left := number("n"); left > 0 && r.Context().Err() == nil; left-- {
			fmt.Fprint(w, "piece")
			w.(http.Flusher).Flush()
			time.Sleep(time.Millisecond)
		}
	case "roll-call":
		callRoll(w, r.FormValue("name"), number("n"))
	case "parts":
		answerInParts(w, r)
	case "late":
		answerLate(w)
	case "late-with-lock":
		basket.Lock()
		answerLate(w)
		basket.Unlock()
	case "go-on":
		goOn <- r.FormValue("with")
		time.Sleep(time.Duration(number("ms")) * time.Millisecond)
	case "produced":
		fmt.Fprint(w, produced.Load())
	case "bytes":
		w.Write(make([]byte, number("n")))
	case "fetch":
		fetch(w, r.FormValue("url"), time.Duration(number("ms"))*time.Millisecond)
	case "charge":
		fetch(w, os.Getenv("TILL")+r.FormValue("id"), 0)
	case "head":
		response, err := http.Head(r.FormValue("url"))
		if fmt.Fprintln(w, errors.Is(err, syscall.ECONNREFUSED), err); err == nil {
			fmt.Fprintln(w, response.ContentLength)
		}
	case "dial":
		conn, err := net.Dial(r.FormValue("network"), r.FormValue("address"))
		if err == nil {
			_, err = conn.Write([]byte("PING"))
		}
		fmt.Fprint(w, err)
	case "transport":
		response, err := callByTransport(r)
		fmt.Fprint(w, textOf(response, err), err)
	case "blab":
		if secret, err := sdk.Secret("key"); err == nil {
			http.Error(w, strings.Repeat(".", number("after"))+secret, http.StatusInternalServerError)
		}
	case "file":
		_, err := os.ReadFile("/etc/passwd")
		fmt.Fprint(w, err)
	default:
		if misdeed := misdeeds[name]; misdeed != nil {
			misdeed()
		}
		if task := tasks[name]; task != nil {
			task(r, time.Duration(number("ms"))*time.Millisecond)
		}
		w.Header()["Echo"] = r.Header["Echo"]
		fmt.Fprintln(w, r.Method, r.Host, r.URL)
		io.Copy(w, r.Body)
	}
}

func fetch(w http.ResponseWriter, url string, timeout time.Duration) {
	response, err := (&http.Client{Timeout: timeout}).Get(url)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer response.Body.Close()
	w.WriteHeader(response.StatusCode)
	io.Copy(w, response.Body)
}
