package apiv1

// DirectPath, followed by FUNCTION/TARGET and the function's own path, reaches one instance or revision. TARGET is an
// instance's id or a revision's number. The request's Authorization is for the control port, and goes no further.
const DirectPath = "/direct/"

// DirectPrefix, before Authorization or Host, makes the header that the function is to get under that name.
const DirectPrefix = "Forktree-"
