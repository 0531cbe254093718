package kube

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

// startEtcd also makes the Secret tls, whose one certificate serves everybody.
func (c *cluster) startEtcd() (endpoint string) {
	endpoint, cert, key := "https://10.88.0.1:12379", c.dir+"/tls.crt", c.dir+"/tls.key"
	c.run("openssl", "req", "-x509", "-newkey=rsa:2048", "-noenc", "-subj=/CN=test", "-out", cert, "-keyout", key,
		"-addext", "subjectAltName=IP:10.88.0.1,DNS:shop.example")
	c.run("kubectl", "create", "secret", "generic", "tls", "--from-file="+cert, "--from-file="+key, "--from-file=ca.crt="+cert)
	// It ends with the cluster's namespaces.
	c.must(exec.Command("etcd", "--data-dir", c.dir+"/etcd", "--listen-client-urls", endpoint, "--advertise-client-urls", endpoint,
		"--listen-peer-urls", "http://127.0.0.1:12380", "--cert-file", cert, "--key-file", key, "--trusted-ca-file", cert, "--client-cert-auth",
		"--max-txn-ops=1024").Start())
	return endpoint
}

func TestRestrictedPodsOnAnExternalEtcdFenceOnlyAMachineThatIsOff(t *testing.T) {
	c := enter(t)
	if c == nil {
		return
	}
	c.run("kubectl", "label", "namespace/default", "pod-security.kubernetes.io/enforce=restricted")
	c.install("etcd.endpoints[0]="+c.startEtcd(), "etcd.tlsSecret=tls", "gateway.tlsSecret=tls", "voters.flags[0]=--room=0",
		"nodes.resources.limits.memory=1Gi", "nodes.flags[0]=--memory-limit-mb=0")
	_, module := wasmtest.Unruly(t)
	c.must(os.WriteFile(c.dir+"/module.wasm", module, 0o644))
	c.must(os.WriteFile(c.dir+"/forktree.yaml", []byte("{name: hello, module: module.wasm, clone: true, quota: 6, deadline: 1m, timeout: 2m}"), 0o644))
	c.run("forktree", "deploy", c.dir+"/forktree.yaml")
	c.mustContain(c.hoard("hello", "shop.m1"), "the kernel killed it")
	c.mustHaveNoRestarts()
	c.scale("hello", "6", "--hold=1h", "--nodes=shop.m1,shop.m2,shop.m3")
	c.mustRunClones("hello")
	c.await("", "curl", "--silent", "--fail", "--cacert", c.dir+"/tls.crt", "--connect-to", "::"+c.get("service/shop", ".spec.clusterIP")+":80",
		"https://shop.example/function/hello/")

	pod := c.run("kubectl", "get", "pods", "--output=name", "--field-selector=spec.nodeName=m1", "--selector=app.kubernetes.io/component=node")
	fence := func(node string, env ...string) (string, error) {
		return c.try("", "kubectl", append(append([]string{"exec", pod, "--", "env"}, env...), "/etc/forktree/scripts/fence", node, "z", "host")...)
	}
	refused := func(why, node string, env ...string) {
		t.Helper()
		if said, err := fence(node, env...); err == nil || !strings.Contains(said, why) {
			t.Errorf("for %s the command said %q (%v)", node, said, err)
		}
	}
	refused("still reports", "shop.m2")
	refused("trustDeletion", "shop.deleted")
	refused("not named after a machine", "another-release.deleted", "TRUST_DELETION=true")
	refused("not named after a machine", "shop-voter-0", "TRUST_DELETION=true")
	refused("did not answer", "shop.deleted", "TRUST_DELETION=true", "KUBERNETES_SERVICE_HOST=127.0.0.1")
	_, err := fence("shop.deleted", "TRUST_DELETION=true")
	c.must(err)

	// The machine falls silent, and its instances live on.
	voter := strings.TrimPrefix(c.run("kubectl", "get", "pods", "--output=name", "--field-selector=spec.nodeName=m3", "--selector=app.kubernetes.io/component=voter"), "pod/")
	text, err := os.ReadFile(c.dir + "/m3/kubelet.pid")
	c.must(err)
	kubelet, err := strconv.Atoi(strings.TrimSpace(string(text)))
	c.must(err)
	c.must(syscall.Kill(kubelet, syscall.SIGKILL))
	c.signal("shop.m3", syscall.SIGSTOP)
	c.run("kubectl", "wait", patience, "--for=condition=Ready=Unknown", "node/m3")
	c.await("may only be unreachable", "forktree", "events", "--kind=not-fenced")
	if fenced := c.run("forktree", "events", "--kind=fenced"); strings.Contains(fenced, "shop.m3") {
		t.Fatalf("a node that may be running was fenced:\n%s", fenced)
	}

	c.signal("shop.m3", syscall.SIGKILL)
	c.signal(voter, syscall.SIGKILL)
	began := time.Now()
	c.run("kubectl", "taint", "nodes", "m3", "node.kubernetes.io/out-of-service=nodeshutdown:NoExecute")
	c.await("shop.m3", "forktree", "events", "--kind=fenced")
	t.Logf("%v from the taint to the fence", time.Since(began).Round(time.Second))
	c.scale("hello", "6") // which takes every right
	c.await("True", "kubectl", "get", "pod/"+voter, `--output=jsonpath={.status.conditions[?(@.type=="Ready")].status}`)
	if members := c.awaitWell(); len(members) != 5 || members["shop.m3"] != "" {
		t.Errorf("the members are %v", members)
	}
}
