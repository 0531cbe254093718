package gateway

import "maps"

// Withdraw makes the function unknown to new requests. Those that it has are
// still answered. Only the goroutine that calls Add may call it, or Reinstate.
func (f *Function) Withdraw() {
	functions := maps.Clone(*f.gateway.functions.Load())
	delete(functions, f.spec.Load().Name)
	f.gateway.functions.Store(&functions)
}

// Reinstate undoes Withdraw. The counters carry on.
func (f *Function) Reinstate() {
	functions := maps.Clone(*f.gateway.functions.Load())
	functions[f.spec.Load().Name] = f
	f.gateway.functions.Store(&functions)
}
