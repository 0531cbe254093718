// Package apiv1 holds the control API's messages and Connect bindings, which
// `make generate` makes from ../proto, and the little that both ends must
// agree on besides.
package apiv1
