package sim

import (
	"errors"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// calibrationImage is the function in testdata/calibrate/images.yaml.
var calibrationImage = scenario.Function{HeapMB: 600, Incompressible: 0.9}

// Calibrate returns the costs with their CPU times taken from bench runs of the
// two scenarios in testdata/calibrate. It uses CPU seconds for each request and
// each copy, and none of the runs' times, which are what is to be predicted.
func (c Costs) Calibrate(images, requests *report.Report) (Costs, error) {
	var copies, answers float64
	for _, f := range images.Functions {
		for _, h := range f.Tree {
			if h.StartS > 0 && h.WholeS > h.StartS {
				copies++
			}
		}
	}
	for _, f := range requests.Functions {
		answers += float64(f.Good)
	}
	if copies == 0 || answers == 0 || images.Host.CPUSeconds == nil || requests.Host.CPUSeconds == nil {
		return c, errors.New("the reports must be of bench runs, the first with images copied and the second with requests answered")
	}
	round := func(s float64) time.Duration { return seconds(s).Round(time.Microsecond) }

	// Of a node's time for a request, this much goes with the instance to wherever it runs.
	const handOverShare = 0.3
	cpu := requests.Host.CPUSeconds
	c.GatewayCPU = round((1 - handOverShare) * cpu["nodes"] / answers)
	c.InstanceCPU = round((handOverShare*cpu["nodes"] + cpu["instances"]) / answers)
	c.GeneratorCPU = round(cpu["generator"] / answers)

	// A run gives only the sum for a copy, so the parts keep their proportions.
	size := c.sizeOf(calibrationImage)
	scale := images.Host.CPUSeconds["nodes"] / copies / (c.sending(size) + c.intake(size))
	for _, part := range []*time.Duration{&c.SendMB, &c.ReceiveMB, &c.UnpackMB, &c.FillMB} {
		*part = round(part.Seconds() * scale)
	}
	return c, nil
}

// Like returns the costs for the machine of a bench run: its cores, less those
// that the harness, etcd and unrelated work took on average.
func (c Costs) Like(run *report.Report, cores int) (Costs, error) {
	cpu := run.Host.CPUSeconds
	c.SharedCores = true
	c.Cores = float64(cores) - (cpu["other"]+cpu["harness"]+cpu["etcd"])/(run.ScoreS[1]-run.ScoreS[0])
	if cpu == nil || !(c.Cores > 0) {
		return c, errors.New("the report must be of a bench run on this machine")
	}
	return c, nil
}
