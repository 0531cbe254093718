package reseed

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"unsafe"
)

var statesInMemory [4][625]uint64

func TestTwistersThatAReleasedSnapshotListsAreRenewed(t *testing.T) {
	states := &statesInMemory
	at := func(i int) uintptr { return uintptr(unsafe.Pointer(&states[i])) }
	stored := fmt.Sprintf(`[{"Process":2,"Address":%d,"Bits":32,"Twin":0}, {"Process":2,"Address":%d,"Bits":32,"Twin":0,"Rounds":1},
		{"Process":2,"Address":%d,"Bits":64,"Twin":2}, {"Process":2,"Address":%d,"Bits":31,"Twin":3}]`, at(0), at(1), at(2), at(3))
	var twisters []Twister
	if err := json.Unmarshal([]byte(stored), &twisters); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		before := *states
		if err := RenewTwisters(twisters, func(int) (int, error) { return os.Getpid(), nil }); err != nil {
			t.Fatal(err)
		}
		for i, words := range []int{624, 624, 312, 16} {
			if states[i] == before[i] || states[i][words-2] == 0 || slices.Max(states[i][words:]) != 0 {
				t.Errorf("state %d was not filled anew, to its end and no further", i)
			}
		}
		behind, ahead := states[0], states[1]
		y := behind[0]&0x80000000 | behind[1]&0x7fffffff
		if ahead[0] != behind[397]^y>>1^0x9908b0df*(y&1) || slices.Max(behind[:]) >= 1<<32 {
			t.Error("the twins are not one round of mt19937 apart")
		}
	}
}
