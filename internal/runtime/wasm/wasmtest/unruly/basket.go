package main

import (
	"context"
	"log"
	"maps"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/sdk"
)

// A basket gets the buyer of each request to /basket. It is a queue with no channel.
var basket struct {
	sync.Mutex
	buyers []string
}

// sendFromBasket sends so many buyers at most, each in a call.
func sendFromBasket(url string, most int) {
	basket.Lock()
	buyers := basket.buyers[:min(most, len(basket.buyers))]
	basket.buyers = basket.buyers[len(buyers):]
	basket.Unlock()
	for _, buyer := range buyers {
		call(url + "?buyers=" + buyer)
	}
}

// sendAtAge empties the basket once it has held something for so long.
func sendAtAge(url string, age time.Duration) {
	var began time.Time
	every(period, func() {
		basket.Lock()
		empty := len(basket.buyers) == 0
		basket.Unlock()
		if empty || began.IsZero() {
			began = time.Now()
		}
		if time.Since(began) > age {
			sendFromBasket(url, 100)
		}
	})
}

func emptyBasket() (buyers []string) {
	basket.Lock()
	defer basket.Unlock()
	buyers, basket.buyers = basket.buyers, nil
	return buyers
}

func addToBasket(buyer string) {
	basket.Lock()
	defer basket.Unlock()
	basket.buyers = append(basket.buyers, buyer)
}

// fillBasket sends each hundred buyers.
func fillBasket(url, buyer string) {
	if addToBasket(buyer); len(basket.buyers) == 100 {
		call(url + "?buyers=" + strings.Join(emptyBasket(), ","))
	}
}

func forEachOrder(work func(buyer string)) {
	go func() {
		for buyer := range orders {
			work(buyer)
		}
	}()
}

func init() {
	tasks["basket"] = func(r *http.Request, _ time.Duration) {
		addToBasket(r.FormValue("buyer"))
		log.Print("sold")
	}
	tasks["basket-of-100"] = func(r *http.Request, _ time.Duration) { fillBasket(os.Getenv("URL"), r.FormValue("buyer")) }
	tasks["collect-now"] = func(*http.Request, time.Duration) { runtime.GC() }
	maps.Copy(loops, basketLoops)
}

var basketLoops = map[string]func(url string){
	"basket of a great age": func(url string) { sendAtAge(url, time.Hour) },
	"first stage that is never full": func(url string) {
		full := make(chan []string)
		go func() {
			var batch []string
			for buyer := range orders {
				if batch = append(batch, buyer); len(batch) == 100 {
					full <- batch
					batch = nil
				}
			}
		}()
		go func() {
			for batch := range full {
				call(url + "?buyers=" + strings.Join(batch, ","))
			}
		}()
	},
	"full baskets": func(url string) { forEachOrder(func(buyer string) { fillBasket(url, buyer) }) },
	"wasteful reload": func(url string) {
		every(period, func() { garbage = make([]byte, 2<<20); fill(garbage); call(url) })
	},
	"claims that a hook completes": func(url string) {
		sdk.AfterClone(func() {
			if _, err := http.Post(url+"/claim", "", nil); err == nil {
				addToBasket("")
			}
		})
		sdk.OnFlush(func(context.Context) {
			for range emptyBasket() {
				post(url + "/done")
			}
		})
	},
	"basket beside a slow call": func(url string) {
		every(period, func() {
			if buyers := emptyBasket(); buyers != nil {
				call(url + "/slow?buyers=" + strings.Join(buyers, ","))
			}
		})
	},
}
