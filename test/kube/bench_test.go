package kube

import (
	"path/filepath"
	"testing"
	"time"
)

// BenchmarkThirtyReadyInstances takes one server from 1 to 30, as clones and as a Deployment's pods, in turn. Every machine has the image already.
func BenchmarkThirtyReadyInstances(b *testing.B) {
	c := enter(b)
	if c == nil {
		b.SkipNow() // the figures have been printed
	}
	c.install("privileges=servers")
	c.deployShop()
	folder, err := filepath.Abs("testdata/shop")
	c.must(err)
	c.apply("plain.yaml", "FOLDER", folder)
	var clones, pods time.Duration
	for b.Loop() {
		c.run("kubectl", "wait", patience, "--for=jsonpath={.status.readyReplicas}=1", "deployment/plain")
		c.await("", "sh", "-c", "test $(kubectl get pods --selector=role=plain --output=name | wc -l) = 1")

		began := time.Now()
		c.run("forktree", "scale", "shop", "30")
		cloned := time.Since(began)
		c.run("forktree", "scale", "shop", "1")
		c.await("", "sh", "-c", "forktree tree shop --json | jq --exit-status '.instances | length == 1'")

		began = time.Now()
		c.run("kubectl", "scale", "--replicas=30", "deployment/plain")
		c.run("kubectl", "wait", patience, "--for=jsonpath={.status.readyReplicas}=30", "deployment/plain")
		started := time.Since(began)
		c.run("kubectl", "scale", "--replicas=1", "deployment/plain")

		b.Logf("clones %v, pods %v", cloned.Round(time.Millisecond), started.Round(time.Millisecond))
		clones, pods = clones+cloned, pods+started
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(clones.Seconds()/float64(b.N), "s/clones")
	b.ReportMetric(pods.Seconds()/float64(b.N), "s/pods")
}
