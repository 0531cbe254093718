// Command knative runs Knative Serving's own scaling decider for one function,
// at its default settings, with no Kubernetes around it. It is a module of its
// own so that Knative's dependencies stay out of forktree.
//
// It reads one JSON sample a line and answers each with one JSON line:
//
//	> {"second": 4, "concurrency": 31.5, "ready": 4}
//	< {"decided": true, "wanted": 17}
//
// Time is passed in, so a simulator can drive it as well as a real run.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

func main() {
	if err := serve(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "knative decider:", err)
		os.Exit(1)
	}
}

func serve(in io.Reader, out io.Writer) error {
	d, err := newDecider()
	if err != nil {
		return err
	}
	samples, wishes := json.NewDecoder(in), json.NewEncoder(out)
	samples.DisallowUnknownFields()
	for {
		var s sample
		if err := samples.Decode(&s); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading a sample: %w", err)
		}
		if err := wishes.Encode(d.observe(s)); err != nil {
			return err
		}
	}
}
