#!/usr/bin/env bash
# cluster.sh FOLDER IMAGE COMMAND... runs COMMAND as root beside a real Kubernetes, and then removes that.
#
# Its three machines, m1 to m3 in the zones z1 to z3, each have a kubelet and a containerd. All of it has its own network,
# mounts, process ids and cgroups, so it reaches nothing outside. IMAGE is a file that holds example.test/forktree:test.
# FOLDER gets the data, and the logs in logs/. .ci/run lists the programs that this needs. It knows only cgroups version 1.
set -eu

if [ $$ != 1 ]; then
	# The pods stay beneath the caller's cgroups, and on the caller's cores.
	groups=()
	remove() { find "$@" -depth -type d -exec rmdir {} + 2>/dev/null; }
	trap 'for _ in $(seq 100); do remove "${groups[@]}" && break; sleep 0.1; done' EXIT
	while IFS=: read -r _ name path; do
		name=${name#name=}
		parent=/sys/fs/cgroup/${name:-unified}${path%/}
		for old in "$parent"/forktree-kube-*; do # of a run that was killed
			[ -e "/proc/${old##*-}" ] || remove "$old" || true
		done
		group=$parent/forktree-kube-$$
		mkdir "$group"
		groups+=("$group")
		case ,$name, in
		*,cpuset,*)
			cat "$parent/cpuset.mems" >"$group/cpuset.mems"
			awk '/^Cpus_allowed_list/ {print $2}' /proc/self/status >"$group/cpuset.cpus"
			;;
		*,cpu,*) echo 4096 >"$group/cpu.shares" ;; # or all its programs would weigh as much as one outside
		*,memory,*) echo 16G >"$group/memory.limit_in_bytes" ;;
		esac
	done </proc/self/cgroup
	(
		for group in "${groups[@]}"; do echo $BASHPID >"$group/cgroup.procs"; done
		exec setpriv --pdeathsig KILL unshare --net --mount --uts --ipc --cgroup --pid --fork --kill-child --mount-proc bash "$0" "$@"
	)
	exit
fi

dir=$(realpath "$1") image=$(realpath "$2")
shift 2
mount -t sysfs -o ro sysfs /sys
mount -t tmpfs tmpfs /sys/fs/cgroup
while IFS=: read -r _ name _; do
	folder=${name#name=}
	folder=/sys/fs/cgroup/${folder:-unified}
	mkdir "$folder"
	case $name in
	"") mount -t cgroup2 none "$folder" ;;
	name=*) mount -t cgroup -o "none,$name" none "$folder" ;;
	*) mount -t cgroup -o "$name" none "$folder" ;;
	esac
done </proc/self/cgroup
mount -t tmpfs tmpfs /run
# Only this network's settings can be written. The kubelet insists on setting some of the whole kernel's, and gets copies.
mount --bind /proc/sys /proc/sys
mount --bind /proc/sys/net /proc/sys/net
mount -o remount,bind,ro /proc/sys
for key in vm/overcommit_memory vm/panic_on_oom kernel/panic kernel/panic_on_oops kernel/keys/root_max{keys,bytes}; do
	cat "/proc/sys/$key" >"/run/${key##*/}"
	mount --bind "/run/${key##*/}" "/proc/sys/$key"
done
ip link set lo up
ip link add pods address 02:00:00:00:00:01 type bridge
for host in 1 11 12 13; do ip address add "10.88.0.$host/16" dev pods; done
ip link set pods up
ip route add 10.89.0.0/24 dev pods # the Services
echo 1 >/proc/sys/net/ipv4/ip_forward
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY

cd "$dir"
mkdir logs names
soon() {
	for _ in $(seq 600); do "$@" >logs/awaited.log 2>&1 && return; sleep 0.5; done
	echo "Kubernetes did not start: $*: $(cat logs/awaited.log)"
	exit 1
}

etcd --data-dir /run/etcd >logs/etcd.log 2>&1 &
token=$(openssl rand -hex 16)
echo "$token,admin,admin,system:masters" >tokens.csv
openssl genrsa -out accounts.key 2048 2>/dev/null
kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address 10.88.0.1 --advertise-address 10.88.0.1 --cert-dir certs \
	--token-auth-file tokens.csv --authorization-mode RBAC --allow-privileged --service-cluster-ip-range 10.89.0.0/24 \
	--service-account-issuer test --service-account-key-file accounts.key --service-account-signing-key-file accounts.key \
	--kubelet-preferred-address-types InternalIP --watch-cache=false >logs/apiserver.log 2>&1 &
export KUBECONFIG=$dir/kubeconfig KUBECACHEDIR=$dir/cache HELM_CACHE_HOME=$dir/cache HELM_CONFIG_HOME=$dir/cache
cat >kubeconfig <<END
current-context: test
contexts: [{name: test, context: {cluster: test, user: admin}}]
clusters: [{name: test, cluster: {server: "https://10.88.0.1:6443", certificate-authority: $dir/certs/apiserver.crt}}]
users: [{name: admin, user: {token: "$token"}}]
END
chmod 600 kubeconfig

# In place of the pause image.
mkdir pause
cp "$(command -v busybox)" pause
tar -C pause -cf pause/layer.tar busybox
echo '{"architecture": "'"$(dpkg --print-architecture)"'", "os": "linux", "config": {"Cmd": ["/busybox", "sleep", "1000000"]},
	"rootfs": {"type": "layers", "diff_ids": ["sha256:'"$(sha256sum <pause/layer.tar | cut -c-64)"'"]}}' >pause/config.json
echo '[{"Config": "config.json", "RepoTags": ["example.test/pause:test"], "Layers": ["layer.tar"]}]' >pause/manifest.json
tar -C pause -cf pause.tar manifest.json config.json layer.tar

# machine NUMBER runs in mounts of its own.
machine() {
	local home=$dir/m$1
	hostname "m$1"
	mkdir -p "$home/cni" "$dir/logs/m$1"
	for folder in /run /var/lib /var/log; do mount -t tmpfs tmpfs $folder; done
	mount --make-rshared /
	echo '{"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "bridge", "bridge": "pods", "hairpinMode": true, "ipam": {"type": "host-local",
		"subnet": "10.88.0.0/16", "rangeStart": "10.88.'"$1"'.1", "rangeEnd": "10.88.'"$1"'.254", "routes": [{"dst": "10.89.0.0/24", "gw": "10.88.0.1"}]}}]}' >"$home/cni/pods.conflist"
	cat >"$home/containerd.toml" <<-END
		version = 2
		root = "$home/containerd"
		disabled_plugins = ["io.containerd.internal.v1.opt"]
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "example.test/pause:test"
		restrict_oom_score_adj = true
		disable_apparmor = true
		cni = {bin_dir = "/usr/lib/cni", conf_dir = "$home/cni"}
	END
	cat >"$home/kubelet.yaml" <<-END
		apiVersion: kubelet.config.k8s.io/v1beta1
		kind: KubeletConfiguration
		address: 10.88.0.1$1
		healthzPort: 0
		authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
		authorization: {mode: AlwaysAllow}
		containerRuntimeEndpoint: unix:///run/containerd/containerd.sock
		clusterDNS: [10.88.0.1]
		clusterDomain: cluster.local
		resolvConf: ""
		podLogsDir: $home/logs
		volumePluginDir: /run/volumes
		failSwapOn: false
		cgroupsPerQOS: false # or it claims every core of the machine
		enforceNodeAllocatable: []
		oomScoreAdj: 0
		makeIPTablesUtilChains: false
		imageGCHighThresholdPercent: 100
		evictionHard: {memory.available: 1Mi}
	END
	containerd --config "$home/containerd.toml" >"logs/m$1/containerd.log" 2>&1 &
	for file in pause.tar "$image"; do soon ctr --namespace k8s.io images import "$file"; done
	soon kubectl get --raw /readyz
	while sleep 1; do cp -aln "$home/logs/." "logs/m$1" 2>/dev/null || true; done & # the kubelet deletes a pod's log with the pod
	echo $BASHPID >"$home/kubelet.pid"
	exec kubelet --config "$home/kubelet.yaml" --kubeconfig kubeconfig --root-dir "$home/kubelet" --node-ip "10.88.0.1$1" \
		--node-labels "topology.kubernetes.io/zone=z$1" >"logs/m$1/kubelet.log" 2>&1
}
export dir image
export -f machine soon
for number in 1 2 3; do unshare --mount --uts bash -euc "machine $number" & done

soon kubectl get --raw /readyz
kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false --root-ca-file certs/apiserver.crt \
	--service-account-private-key-file accounts.key --flex-volume-plugin-dir /run/volumes >logs/controllers.log 2>&1 &
kube-scheduler --kubeconfig kubeconfig --secure-port 0 --leader-elect=false >logs/scheduler.log 2>&1 &
# The zeros keep it from sizing the kernel's table of connections.
kube-proxy --kubeconfig kubeconfig --hostname-override m1 --proxy-mode nftables --oom-score-adj 0 --conntrack-max-per-core 0 \
	--conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0 >logs/proxy.log 2>&1 &

# In place of the cluster's DNS: the names of the pods behind a headless Service.
dnsmasq --no-daemon --conf-file=/dev/null --no-resolv --no-hosts --local=/#/ --hostsdir "$dir/names" \
	--listen-address 10.88.0.1 --bind-interfaces >logs/dns.log 2>&1 &
dns=$!
kubectl get pods --all-namespaces --watch -o jsonpath='{.metadata.name}.{.spec.subdomain}.{.metadata.namespace}.svc.cluster.local {.status.podIP}{"\n"}' |
	while read -r name address; do
		[ -z "$address" ] || [[ $name = *..* ]] || { echo "$address $name" >"names/$name" && kill -HUP $dns; }
	done &

for number in 1 2 3; do soon kubectl wait --for condition=Ready "node/m$number" --timeout 1s; done
soon kubectl get serviceaccount default
cd "$OLDPWD"
"$@"
