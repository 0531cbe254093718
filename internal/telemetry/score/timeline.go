package score

import (
	"math"
	"slices"
	"time"
)

// Timeline is what the charts draw: one value for each step of the run.
type Timeline struct {
	StepS     float64   `json:"step_s"`
	Offered   []float64 `json:"offered_rps"`
	Good      []float64 `json:"good_rps"`
	Instances []float64 `json:"instances"`

	LatencyStepS float64   `json:"latency_step_s"`
	P50MS        []float64 `json:"p50_ms"` // 0 where nothing was answered
	P99MS        []float64 `json:"p99_ms"`
}

// An InstanceSample is the number of instances from a moment on.
type InstanceSample struct {
	At    time.Duration
	Count int
}

// fellShort reports whether a step was under 99% good.
func fellShort(step Counts) bool { return 100*step[Good] < 99*step.Offered() }

// Recovered finds the end of the last step that fell short.
func Recovered(steps []Counts) float64 {
	for i, step := range slices.Backward(steps) {
		if fellShort(step) {
			return float64(i+1) / float64(StepsPerSecond)
		}
	}
	return 0
}

// Capacity finds the first of ten steps in a row that are each 99% good. A step
// with no buyer passes, since thin traffic has many, but ten such show nothing.
func Capacity(steps []Counts) *float64 {
	const inARow = 10
	run := 0
	for i, step := range steps {
		if fellShort(step) {
			run = 0
		} else if run++; run >= inARow && Sum(steps[i+1-inARow : i+1])[Good] > 0 {
			seconds := float64(i+1-inARow) / float64(StepsPerSecond)
			return &seconds
		}
	}
	return nil
}

// InstancesIn returns the instance-seconds and the most instances in a window.
func InstancesIn(samples []InstanceSample, begin, end time.Duration) (seconds float64, peak int) {
	for i, sample := range samples {
		if sample.At >= end {
			break
		}
		from, to := max(sample.At, begin), end
		if i+1 < len(samples) {
			to = min(to, samples[i+1].At)
		}
		if from < to {
			seconds += float64(sample.Count) * (to - from).Seconds()
			peak = max(peak, sample.Count)
		}
	}
	return seconds, peak
}

// maxPoints is about as many steps as a chart can show.
const maxPoints = 600

// NewTimeline takes the counts of each Step, and the latencies of each slice.
func NewTimeline(all []Counts, latencies []Histogram, slice, end time.Duration, samples []InstanceSample) Timeline {
	stepsPerPoint := (len(all) + maxPoints - 1) / maxPoints
	width := Step * time.Duration(stepsPerPoint)
	line := Timeline{StepS: width.Seconds(), LatencyStepS: slice.Seconds()}
	for steps := range slices.Chunk(all, stepsPerPoint) {
		from := time.Duration(len(line.Offered)) * width
		to := min(from+width, end)
		counts, seconds := Sum(steps), (to - from).Seconds()
		_, instances := InstancesIn(samples, from, to)
		line.Offered = append(line.Offered, math.Round(float64(counts.Offered())/seconds))
		line.Good = append(line.Good, math.Round(float64(counts[Good])/seconds))
		line.Instances = append(line.Instances, float64(instances))
	}
	for _, h := range latencies {
		line.P50MS = append(line.P50MS, Millis(h.Quantile(0.5)))
		line.P99MS = append(line.P99MS, Millis(h.Quantile(0.99)))
	}
	return line
}
