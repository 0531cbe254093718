package main

import (
	"hash/crc32"
	"math/rand/v2"
	"os"
	"time"

	"github.com/forktree/forktree/sdk"
)

func seedWith(text string) { seatMap = rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(text))), 1) }

// inSample runs in the first request, which is the sample.
var inSample = func() {}

// seedings are further kinds of start-up, which give the seat map its seed.
var seedings = map[string]func(url string){
	"seed in the sample":                 func(string) { inSample = func() { seedWith("the encore") } },
	"seed from the identity in a sample": func(string) { inSample = func() { seedWith("clone " + sdk.Identity()) } },
	"seed beside the host's name":        func(string) { os.Hostname(); os.Getpid(); sdk.Identity(); seedWith("the encore") },
	"seed from an answer":                func(url string) { seedWith(read(url + "/seed")) },
	"seed from the day after a call":     func(url string) { call(url); seedWith(time.Now().Format(time.DateOnly)) },
	"seed in a refresh":                  func(string) { sdk.OnRefresh(func([]byte) error { seedWith("the encore"); return nil }) },
	"seed from the process id in a refresh": func(string) {
		os.Getpid()
		sdk.OnRefresh(func([]byte) error { seatMap = rand.NewPCG(uint64(os.Getpid()), 1); return nil })
	},
	"seed after a licence check": func(string) {
		if until, _ := time.Parse(time.DateOnly, os.Getenv("UNTIL")); time.Now().After(until) {
			panic("the licence has run out")
		}
		seedWith("the encore")
	},
}
