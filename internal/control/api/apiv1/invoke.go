package apiv1

// InvokePath, followed by a function's name, reaches that function even if it is private. It takes, by POST,
// an HTTP/1.1 request as that would be written to a connection, and answers with the response in the same way.
const InvokePath = "/invoke/"
