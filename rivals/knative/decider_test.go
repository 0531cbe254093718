package main

import (
	"strings"
	"testing"
)

func TestProtocol(t *testing.T) {
	var out strings.Builder
	in := `{"second":1,"concurrency":2.7,"ready":4}
{"second":2,"concurrency":2.7,"ready":4}`
	if err := serve(strings.NewReader(in), &out); err != nil {
		t.Fatal(err)
	}
	want := `{"decided":false,"wanted":0}
{"decided":true,"wanted":4}
`
	if out.String() != want {
		t.Errorf("got\n%swant\n%s", out.String(), want)
	}
}

func TestSpikeIsAveragedOverThePanicWindow(t *testing.T) {
	d, err := newDecider()
	if err != nil {
		t.Fatal(err)
	}
	for second := 1; second <= 60; second++ {
		d.observe(sample{Second: second, Concurrency: 0, Ready: 1})
	}
	// 41.9 requests at 70% of one each need 60 instances. A third more of the
	// six-second window shows them at each tick.
	for i, want := range []int{20, 40, 60, 60} {
		second := 61 + 2*i
		d.observe(sample{Second: second, Concurrency: 41.9, Ready: 1})
		if got := d.observe(sample{Second: second + 1, Concurrency: 41.9, Ready: 1}); got.Wanted != want {
			t.Errorf("%d s into the spike it wants %d, not %d", 2*i+2, got.Wanted, want)
		}
	}
}
