package main

import (
	"fmt"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/metric/noop"
	"go.uber.org/zap"
	"k8s.io/apimachinery/pkg/types"
	"knative.dev/serving/pkg/apis/autoscaling"
	"knative.dev/serving/pkg/autoscaler/aggregation"
	"knative.dev/serving/pkg/autoscaler/config"
	"knative.dev/serving/pkg/autoscaler/metrics"
	"knative.dev/serving/pkg/autoscaler/scaling"
)

const (
	// Knative decides every two seconds. Its constant is not exported.
	tickSeconds = 2
	// An instance runs one request at a time: containerConcurrency is 1.
	instanceConcurrency = 1
)

// epoch is second zero. Any whole second far from the zero time would do.
var epoch = time.Unix(1_000_000_000, 0)

// A sample describes the second that has just ended.
type sample struct {
	Second      int     `json:"second"`
	Concurrency float64 `json:"concurrency"` // mean requests in the system, queued ones included
	Ready       int     `json:"ready"`       // instances that can serve now
}

// A wish is the decider's answer. Between ticks nothing is decided.
type wish struct {
	Decided bool `json:"decided"`
	Wanted  int  `json:"wanted"`
}

// A decider stands in for the metrics collector and the endpoints lister around
// Knative's autoscaler. The windows and the decision are Knative's own.
type decider struct {
	scaler        scaling.UniScaler
	stable, panic *aggregation.TimedFloat64Buckets
	ready         int
}

func newDecider() (*decider, error) {
	defaults, err := config.NewConfigFromMap(nil)
	if err != nil {
		return nil, fmt.Errorf("reading Knative's defaults: %w", err)
	}
	panicWindow := time.Duration(float64(defaults.StableWindow) * defaults.PanicWindowPercentage / 100)
	d := &decider{
		stable: aggregation.NewTimedFloat64Buckets(defaults.StableWindow, config.BucketSize),
		panic:  aggregation.NewTimedFloat64Buckets(panicWindow, config.BucketSize),
	}
	// d.ready is still 0 here. With more, the autoscaler would start in a
	// panic stamped with the wall clock, and never leave it.
	d.scaler = scaling.New(attribute.NewSet(), noop.NewMeterProvider(), "lab", "function", d, d, &scaling.DeciderSpec{
		MaxScaleUpRate:      defaults.MaxScaleUpRate,
		MaxScaleDownRate:    defaults.MaxScaleDownRate,
		ScalingMetric:       autoscaling.Concurrency,
		TotalValue:          instanceConcurrency,
		TargetValue:         instanceConcurrency * defaults.ContainerConcurrencyTargetFraction,
		TargetBurstCapacity: defaults.TargetBurstCapacity,
		ActivatorCapacity:   defaults.ActivatorCapacity,
		PanicThreshold:      defaults.PanicThresholdPercentage / 100,
		StableWindow:        defaults.StableWindow,
		ScaleDownDelay:      defaults.ScaleDownDelay,
		InitialScale:        defaults.InitialScale,
		Reachable:           true,
	})
	return d, nil
}

func (d *decider) observe(s sample) wish {
	now := epoch.Add(time.Duration(s.Second) * time.Second)
	d.stable.Record(now, s.Concurrency)
	d.panic.Record(now, s.Concurrency)
	d.ready = s.Ready
	// Knative does not wait for its tick when traffic finds no instance.
	waking := s.Ready == 0 && s.Concurrency > 0
	if s.Second%tickSeconds != 0 && !waking {
		return wish{}
	}
	result := d.scaler.Scale(zap.NewNop().Sugar(), now)
	return wish{Decided: result.ScaleValid, Wanted: int(result.DesiredPodCount)}
}

func (d *decider) StableAndPanicConcurrency(_ types.NamespacedName, now time.Time) (stable, panic float64, err error) {
	if d.stable.IsEmpty(now) {
		return 0, 0, metrics.ErrNoData
	}
	return d.stable.WindowAverage(now), d.panic.WindowAverage(now), nil
}

// StableAndPanicRPS is never asked for, since the metric is concurrency.
func (d *decider) StableAndPanicRPS(types.NamespacedName, time.Time) (stable, panic float64, err error) {
	return 0, 0, metrics.ErrNoData
}

func (d *decider) ReadyCount() (int, error)    { return d.ready, nil }
func (d *decider) NotReadyCount() (int, error) { return 0, nil }
