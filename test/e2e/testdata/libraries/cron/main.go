// Command cron reloads from URL through the library in LIBRARY, on the schedule in RELOAD. JOB adds another job.
package main

import (
	"io"
	"net/http"
	"os"
	"sync/atomic"

	"github.com/go-co-op/gocron/v2"
	"github.com/robfig/cron/v3"

	"github.com/forktree/forktree/sdk"
)

var (
	price atomic.Value
	open  atomic.Bool
)

func reload() {
	if response, err := http.Get(os.Getenv("URL")); err == nil {
		body, _ := io.ReadAll(response.Body)
		price.Store(body)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func init() {
	reload()
	schedule := onRobfig()
	if os.Getenv("LIBRARY") == "gocron" {
		schedule = onGocron()
	}
	schedule(os.Getenv("RELOAD"), reload)
	if job := os.Getenv("JOB"); job != "" {
		schedule(job, func() { open.Store(true) })
	}
	sdk.Handle(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(price.Load().([]byte)) }))
}

func onRobfig() func(string, func()) {
	c := cron.New()
	return func(spec string, job func()) { must(c.AddFunc(spec, job)); c.Start() }
}

func onGocron() func(string, func()) {
	s := must(gocron.NewScheduler())
	s.Start()
	return func(spec string, job func()) {
		definition := gocron.CronJob(spec, false)
		if every, ok := must(cron.ParseStandard(spec)).(cron.ConstantDelaySchedule); ok {
			definition = gocron.DurationJob(every.Delay)
		}
		must(s.NewJob(definition, gocron.NewTask(job)))
	}
}

func main() {}
