// A Node.js addon that reseeds OpenSSL each time it is loaded. JavaScript has no
// way to, and node:crypto and TLS both draw from it.
void RAND_seed(const void *bytes, int count);

void *napi_register_module_v1(void *env, void *exports)
{
	RAND_seed("clone", 5); // it adds the kernel's entropy by itself
	return exports;
}
