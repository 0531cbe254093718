package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"os"
	"runtime"
	"strconv"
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

// sendAfterTicks empties the basket on so many ticks after it was filled.
func sendAfterTicks(url string, ticks int, period time.Duration) {
	every(period, func() {
		if !basketIsEmpty() {
			log.Print("ticks left: ", ticks)
			if ticks--; ticks == 0 {
				sendFromBasket(url, 100)
			}
		}
	})
}

func basketIsEmpty() bool {
	basket.Lock()
	defer basket.Unlock()
	return len(basket.buyers) == 0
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

func stamp() string { return strconv.FormatInt(time.Now().UnixNano(), 10) }

//go:noinline
func afterEach(delay time.Duration, work func()) {
	time.AfterFunc(delay, func() { work(); afterEach(delay, work) })
}

func forEachOrder(work func(buyer string)) {
	go func() {
		for buyer := range orders {
			work(buyer)
		}
	}()
}

// spares is a free list, which requests to /spare take from and give back to.
var spares = make(chan []byte, 4)

func init() {
	tasks["basket"] = func(r *http.Request, _ time.Duration) {
		addToBasket(r.FormValue("buyer"))
		log.Print("sold")
	}
	tasks["basket-of-100"] = func(r *http.Request, _ time.Duration) { fillBasket(os.Getenv("URL"), r.FormValue("buyer")) }
	tasks["collect-now"] = func(*http.Request, time.Duration) { runtime.GC() }
	tasks["spare"] = func(*http.Request, time.Duration) {
		select {
		case spare := <-spares:
			spares <- spare
		default:
			spares <- make([]byte, 1)
		}
		unread := make(chan error, 1)
		go func() { unread <- nil }()
	}
	maps.Copy(loops, basketLoops)
	maps.Copy(loops, holders)
	maps.Copy(loops, passers)
	maps.Copy(loops, sleepers)
}

var basketLoops = map[string]func(url string){
	"reload and one from the basket": func(url string) {
		every(period, func() { call(url); sendFromBasket(url, 1) })
	},
	"heartbeat and one from the basket": func(url string) {
		every(period, func() { call(url + "?at=" + stamp()); sendFromBasket(url, 1) })
	},
	"one from the basket, or an empty call": func(url string) {
		every(period, func() {
			basket.Lock()
			empty := len(basket.buyers) == 0
			basket.Unlock()
			if sendFromBasket(url, 1); empty {
				call(url + "?buyers")
			}
		})
	},
	"basket of some age":    func(url string) { sendAtAge(url, time.Second) },
	"basket of a great age": func(url string) { sendAtAge(url, time.Hour) },
	"hourly basket, given up if a first call fails": func(url string) {
		every(time.Hour, func() {
			buyers := emptyBasket()
			if _, err := http.Head(url); err == nil && len(buyers) > 0 {
				call(url + "?buyers=" + strings.Join(buyers, ","))
			}
		})
	},
	"hourly basket in a heartbeat": func(url string) {
		every(time.Hour, func() { call(url + "?buyers=" + strings.Join(append(emptyBasket(), stamp()), ",")) })
	},
	"basket after a tick":           func(url string) { sendAfterTicks(url, 1, time.Minute) },
	"basket after four ticks":       func(url string) { sendAfterTicks(url, 4, time.Minute) },
	"basket after four quick ticks": func(url string) { sendAfterTicks(url, 4, time.Second) },
	"basket of some age, seldom looked at": func(url string) {
		var began time.Time
		every(time.Minute, func() {
			if basketIsEmpty() || began.IsZero() {
				began = time.Now()
			} else if time.Now().After(began.Add(time.Second)) {
				sendFromBasket(url, 100)
			}
		})
	},
	"basket of some age, by the ticks' own times": func(url string) {
		go func() {
			var began *time.Time
			for now := range time.Tick(time.Minute) {
				if basketIsEmpty() {
					began = nil
				} else if began == nil {
					began = &now
				} else if now.Sub(*began) > time.Second {
					sendFromBasket(url, 100)
				}
			}
		}()
	},
	"loops of three paces": func(url string) {
		for _, pace := range []time.Duration{period, 5 * time.Second, time.Minute} {
			sendAfterTicks(url, 4, pace)
		}
	},
	"claims that a hook completes": func(url string) {
		every(time.Minute, func() {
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
	"hook's reload and hourly basket": func(url string) {
		sdk.AfterClone(func() {
			every(time.Hour, func() { call(url) })
			every(time.Hour, func() { sendFromBasket(url, 100) })
		})
	},
	"functions for a reload and an hourly basket": func(url string) {
		afterEach(time.Hour, func() { call(url) })
		afterEach(time.Hour, func() { sendFromBasket(url, 100) })
	},
}

// holders keep orders that no round gets out.
var holders = map[string]func(url string){
	"batch that is never full": func(url string) {
		go func() {
			var batch []string
			for buyer := range orders {
				if batch = append(batch, buyer); len(batch) == 100 {
					call(url + "?buyers=" + strings.Join(batch, ","))
					batch = nil
				}
			}
		}()
	},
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
	"full batches in a first stage": func(url string) {
		pairs := make(chan string)
		go func() {
			for {
				pairs <- <-orders + "," + <-orders
			}
		}()
		go func() {
			for pair := range pairs {
				call(url + "?buyers=" + pair)
			}
		}()
	},
	"hourly reload and orders": func(url string) {
		every(time.Hour, func() { call(url); sendOrders(url) })
	},
	"hourly reload and batch": func(url string) {
		go func() {
			var batch string
			for hourly := time.Tick(time.Hour); ; {
				select {
				case buyer := <-orders:
					batch += buyer
				case <-hourly:
					call(url + "?batch=" + batch)
				}
			}
		}()
	},
	"full batches in a second stage": func(url string) {
		checked := make(chan string)
		forEachOrder(func(buyer string) { checked <- buyer })
		go func() {
			for {
				call(url + "?buyers=" + <-checked + "," + <-checked)
			}
		}()
	},
	"hourly reload and basket": func(url string) {
		every(time.Hour, func() { call(url); sendFromBasket(url, 100) })
	},
	"hourly reload, and basket if that worked": func(url string) {
		every(time.Hour, func() {
			if _, err := http.Head(url); err == nil {
				sendFromBasket(url, 100)
			}
		})
	},
	"full baskets": func(url string) { forEachOrder(func(buyer string) { fillBasket(url, buyer) }) },
}

// passers keep nothing that they meant to send.
var passers = map[string]func(url string){
	"wasteful reload": func(url string) {
		every(period, func() { garbage = make([]byte, 2<<20); fill(garbage); call(url) })
	},
	"worker that adds up": func(string) {
		questions := make(chan chan int)
		go func() {
			for totals := map[string]int{}; ; {
				select {
				case buyer := <-orders:
					totals[buyer]++
				case answer := <-questions:
					answer <- len(totals)
				}
			}
		}()
	},
	"worker that notes the time": func(string) {
		go func() {
			seen := map[string]time.Time{}
			for buyer := range orders {
				seen[buyer] = time.Now()
			}
		}()
	},
	"worker that adds up times": func(string) {
		go func() {
			began, waits := time.Now(), map[int64]time.Duration{}
			for range orders {
				waits[time.Now().Unix()] += time.Since(began)
			}
		}()
	},
	"worker that adds up through a helper": func(string) { forEachOrder(func(string) { buffered++ }) },
	"worker with an unread result": func(url string) {
		forEachOrder(func(buyer string) { make(chan error, 1) <- nil; call(url + "?buyers=" + buyer) })
	},
	"hourly token under the lock": func(url string) {
		every(time.Hour, func() {
			basket.Lock()
			defer basket.Unlock()
			post(url + "?token")
		})
	},
	"hook's heartbeat after a success": func(url string) {
		sdk.AfterClone(func() {
			every(time.Minute, func() {
				if _, err := http.Head(url); err == nil {
					post(url + "?at=" + stamp())
				}
			})
		})
	},
	"batch of some age": func(url string) {
		go func() {
			var batch []string
			var began time.Time
			for tick := time.Tick(period); ; {
				select {
				case buyer := <-orders:
					if batch = append(batch, buyer); len(batch) == 1 {
						began = time.Now()
					}
				case <-tick:
					if len(batch) > 0 && time.Since(began) > time.Second {
						call(url + "?buyers=" + strings.Join(batch, ","))
						batch = nil
					}
				}
			}
		}()
	},
	"worker":             func(url string) { forEachOrder(func(buyer string) { call(url + "?buyers=" + buyer) }) },
	"worker that prints": func(string) { forEachOrder(func(buyer string) { fmt.Println(buyer) }) },
	"worker with a lock": func(string) { forEachOrder(addToBasket) },
	"worker that reports": func(url string) {
		results := make(chan string, 100)
		forEachOrder(func(buyer string) { results <- read(url + "?buyers=" + buyer) })
		go func() {
			for range results {
			}
		}()
	},
	"hourly reload into the basket": func(url string) {
		every(time.Hour, func() {
			if _, err := http.Head(url); err != nil {
				log.Print(err)
			} else {
				addToBasket("")
			}
		})
	},
	"hourly reload and basket with a hook": func(url string) {
		every(time.Hour, func() { call(url); sendFromBasket(url, 100) })
		sdk.OnFlush(func(context.Context) { sendFromBasket(url, 100) })
	},
	"worker and a count with the time": func(url string) {
		forEachOrder(addToBasket)
		every(period, func() {
			basket.Lock()
			count := len(basket.buyers)
			basket.Unlock()
			call(fmt.Sprint(url, "/counts/", stamp(), "?count=", count))
		})
	},
}

// sleepers sleep after a call that succeeds. All but the last wait for a sale's opening.
var sleepers = map[string]func(url string){
	"sleep with a margin": func(url string) {
		sleepAfter(url, "?open", func() time.Duration { return time.Until(time.Now().Add(20*time.Minute)) - time.Minute })
	},
	"sleep for the seconds that a host gave": func(url string) {
		sleepAfter(url, "?open", func() time.Duration { return 1200 * time.Second })
	},
	"pause after a look at a token": func(url string) {
		sleepAfter(url, "?reload", func() time.Duration {
			fmt.Fprintln(io.Discard, time.Until(time.Now().Add(time.Hour)), time.Since(time.Now()))
			return 30*time.Second + time.Duration(time.Now().UnixNano()%1e9)
		})
	},
}

func sleepAfter(url, query string, length func() time.Duration) {
	every(time.Hour, func() {
		if _, err := http.Head(url); err == nil {
			time.Sleep(length())
			call(url + query)
		}
	})
}
