package abi

// StatusOf reads no more of a response than its status. That is 0 if it has none.
func StatusOf(response []byte) int {
	d := decoder{rest: response}
	return int(d.uint32())
}
