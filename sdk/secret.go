package sdk

// Secret returns a secret that the manifest lists, as it is now. Ask at each
// use: it costs a call to the node, and a replaced secret then needs no deploy.
//
// Under clone: it fails in init functions, in BeforeSnapshot, and for the first sample
// request, since whatever a function knows by then is in its snapshot.
// Outside forktree it reads the environment variable of that name.
func Secret(name string) (string, error) { return secret(name) }
