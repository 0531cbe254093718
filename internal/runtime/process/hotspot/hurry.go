package hotspot

import (
	"errors"
	"math/bits"
)

// Haste is how many calls each one counts for while a JVM is hurried. It is a power of two.
const Haste = 8

var (
	// thresholds are the counts of calls and of turns of a loop after which a method goes to the next compiler.
	thresholds = []string{
		"Tier3InvocationThreshold", "Tier3MinInvocationThreshold", "Tier3CompileThreshold", "Tier3BackEdgeThreshold",
		"Tier4InvocationThreshold", "Tier4MinInvocationThreshold", "Tier4CompileThreshold", "Tier4BackEdgeThreshold",
	}
	// periods are the logarithms of how often a method looks at those. It keeps the one that it was first run or compiled with.
	periods = []string{"Tier0InvokeNotifyFreqLog", "Tier3InvokeNotifyFreqLog"}
)

// Hurry has the JVM compile its methods after fewer calls, until restore puts its own settings back.
func (vm *VM) Hurry() (restore func() error, err error) {
	if tiered, err := vm.Is("TieredCompilation"); err != nil || !tiered {
		return nil, errors.Join(errors.New("the JVM does not compile in tiers"), err)
	}
	own := map[string]uint32{}
	hurried := map[string]uint32{}
	for _, flag := range thresholds {
		if own[flag], err = vm.Number(flag); err != nil {
			return nil, err
		}
		hurried[flag] = own[flag] / Haste
	}
	for _, flag := range periods {
		if own[flag], err = vm.Number(flag); err != nil {
			return nil, err
		}
		hurried[flag] = own[flag] - min(own[flag], uint32(bits.TrailingZeros(Haste)))
	}
	restore = func() error { return vm.setAll(own) }
	if err := vm.setAll(hurried); err != nil {
		return nil, errors.Join(err, restore())
	}
	return restore, nil
}

func (vm *VM) setAll(flags map[string]uint32) (err error) {
	for flag, value := range flags {
		err = errors.Join(err, vm.SetNumber(flag, value))
	}
	return err
}
