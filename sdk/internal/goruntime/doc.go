// Package goruntime holds all that the SDK knows of the insides of Go's runtime
// on WebAssembly: its scheduler, timers, random source and heap. No public
// interface offers these. If a release of Go changes them, the link fails or
// Check stops the deploy.
package goruntime
