package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	directPattern  = apiv1.DirectPath + "{function}/{target}/"
	directPeerPath = "/direct"

	maxDirectRequests = 16 // at once, at one node
	maxDirectBytes    = 65 << 20
	// maxDirectTries bounds the instances that are asked in turn, and also the nodes that are asked to start one.
	maxDirectTries = 3
	// directStartTime is for copying an image and starting an instance, beyond the manifest's own limits.
	directStartTime = time.Minute
	// A node that has a direct request is asked for its status after each directWatchPause, and must answer within directSilence.
	directWatchPause, directSilence = time.Second, 8 * time.Second
)

// Direct reaches this node's instances by name. Requests are whole, and in package abi's format.
type Direct interface {
	AskInstance(ctx context.Context, function, id string, request []byte) (dispatch.Answer, error)
	// AskNew starts an instance for the request alone.
	AskNew(ctx context.Context, r catalog.Revision, request []byte) (dispatch.Answer, error)
}

// A directCall is for one of a node's instances, or else for a new one of the revision.
type directCall struct {
	Node, Function, Instance string
	Revision                 int64
	Request                  []byte
}

type directResult struct {
	Instance, Snapshot string
	Response           []byte
	Error              string
	NotRun             bool
}

func (s *Server) direct(w http.ResponseWriter, r *http.Request) {
	if err := s.directs.enter("direct requests"); err != nil {
		http.Error(w, plainError(err).Error(), http.StatusTooManyRequests)
		return
	}
	defer s.directs.leave()
	function, target := r.PathValue("function"), r.PathValue("target")
	spec, calls, err := s.findDirect(r.Context(), function, target)
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, spec.MaxBodyBytes))
	if err != nil {
		http.Error(w, "the body must arrive whole, and fit in max_body_kb: "+err.Error(), http.StatusBadRequest)
		return
	}
	if len(r.Trailer) > 0 {
		http.Error(w, "a direct request can have no trailers; send them as headers", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), directStartTime+spec.WarmupTimeout+2*spec.Timeout)
	defer cancel()
	request := encodeDirect(r, spec, body)
	result := directResult{NotRun: true, Error: "the revision has no instance, and the quota is spent; `forktree set --quota` raises it"}
	for i := 0; i < len(calls) && result.NotRun && ctx.Err() == nil; i++ {
		calls[i].Function, calls[i].Request = function, request
		result = s.callDirect(ctx, calls[i])
	}
	answer := dispatch.Answer{Instance: result.Instance, Snapshot: result.Snapshot, Response: result.Response}
	switch {
	case result.NotRun:
		http.Error(w, "the request has not run: "+result.Error, http.StatusServiceUnavailable)
	case result.Error != "" || gateway.WriteDirect(w, answer) != nil:
		http.Error(w, "the request may have run: "+cmp.Or(result.Error, "its answer is not well formed"), http.StatusBadGateway)
	}
}

// encodeDirect leaves the caller's token out.
func encodeDirect(r *http.Request, spec manifest.Function, body []byte) []byte {
	const ownSegments = 4 // "", "direct", the function and the target
	uri := "/" + strings.SplitN(r.URL.RequestURI(), "/", ownSegments+1)[ownSegments]
	header := r.Header.Clone()
	header["Authorization"] = header[apiv1.DirectPrefix+"Authorization"]
	host := cmp.Or(header.Get(apiv1.DirectPrefix+"Host"), spec.ProbeHost())
	return gateway.EncodeDirect(operatorCaller, r.Method, uri, host, header, body)
}

// findDirect returns the calls to try in turn, until one may have run.
func (s *Server) findDirect(ctx context.Context, function, target string) (manifest.Function, []directCall, error) {
	view := s.config.Catalog.View()
	fn, deployed := view.Functions[function]
	if !deployed {
		return fn.Spec, nil, fmt.Errorf("no function named %q is deployed", function)
	}
	if number, err := strconv.ParseInt(target, 10, 64); err == nil {
		revision, kept := fn.Numbered(number)
		if !kept {
			return fn.Spec, nil, fmt.Errorf("%s keeps no revision %d; `forktree revisions` lists them", function, number)
		}
		statuses, _ := s.statusesOf(ctx, view.Members, function)
		return revision.Spec, callsToRevision(revision, statuses), nil
	}
	node := target[:max(strings.LastIndex(target, "-"), 0)]
	if _, known := view.Member(node); !known {
		return fn.Spec, nil, fmt.Errorf("%q is neither a revision's number nor an instance's id; `forktree tree` lists those", target)
	}
	return fn.Spec, []directCall{{Node: node, Instance: target}}, nil
}

// callsToRevision prefers an instance that runs, and then a node that stores the image.
func callsToRevision(r catalog.Revision, statuses []*apiv1.NodeStatusResponse) []directCall {
	snapshot := r.Snapshot.ID().String()
	var running, starts []directCall
	for _, node := range statuses {
		free := int(node.Functions[r.Spec.Name].GetRights())
		for _, in := range node.Instances {
			if in.Function != r.Spec.Name {
				continue
			}
			free--
			if in.Ready && in.Snapshot == snapshot {
				running = append(running, directCall{Node: node.Name, Instance: in.Id})
			}
		}
		start := directCall{Node: node.Name, Revision: r.Number}
		if free > 0 && slices.Contains(r.Stored, node.Name) {
			starts = slices.Insert(starts, 0, start)
		} else if free > 0 {
			starts = append(starts, start)
		}
	}
	return slices.Concat(running[:min(len(running), maxDirectTries)], starts[:min(len(starts), maxDirectTries)])
}

func (s *Server) callDirect(ctx context.Context, call directCall) (result directResult) {
	if call.Node == s.config.Name {
		ran := make(chan directResult, 1)
		go func() { ran <- s.runDirect(ctx, call) }() // which waits for a handler that does not notice the hang-up
		select {
		case result = <-ran:
			return result
		case <-ctx.Done():
			return directResult{Error: plainError(context.Cause(ctx)).Error()}
		}
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go s.watchDirect(ctx, call, giveUp)
	encoded, _ := cbor.Marshal(call) // strings, bytes and a number cannot fail
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, peerURL(call.Node)+directPeerPath, bytes.NewReader(encoded))
	response, err := s.config.Peers.http.Do(request)
	if err == nil {
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return directResult{NotRun: true, Error: call.Node + " takes no direct requests; upgrade it"}
		}
		err = cbor.NewDecoder(io.LimitReader(response.Body, maxDirectBytes)).Decode(&result)
	}
	if err != nil {
		return directResult{Error: fmt.Sprintf("no answer from %s: %v", call.Node, plainError(err))}
	}
	return result
}

// watchDirect gives up on a node that falls silent. One that refuses to be asked may be stopping, and still answer.
func (s *Server) watchDirect(ctx context.Context, call directCall, giveUp context.CancelCauseFunc) {
	for poll.Sleep(ctx, directWatchPause) {
		asking, cancel := context.WithTimeout(ctx, directSilence)
		_, err := s.config.Peers.node(call.Node).NodeStatus(asking, &apiv1.NodeStatusRequest{Function: call.Function})
		cancel()
		if errors.Is(err, context.DeadlineExceeded) {
			giveUp(errors.New("it has fallen silent"))
		}
	}
}

func (s *Server) directForPeer(w http.ResponseWriter, r *http.Request) {
	var call directCall
	// Only once the body has been read to its end does a hang-up end the context.
	encoded, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxDirectBytes))
	if err != nil || cbor.Unmarshal(encoded, &call) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	_ = cbor.NewEncoder(w).Encode(s.runDirect(r.Context(), call))
}

func (s *Server) runDirect(ctx context.Context, call directCall) directResult {
	answer, err := dispatch.Answer{}, dispatch.ErrNoInstance
	if call.Instance != "" {
		answer, err = s.config.Direct.AskInstance(ctx, call.Function, call.Instance, call.Request)
	} else if revision, kept := s.config.Catalog.View().Functions[call.Function].Numbered(call.Revision); kept {
		answer, err = s.config.Direct.AskNew(ctx, revision, call.Request)
	}
	if err == nil {
		return directResult{Instance: answer.Instance, Snapshot: answer.Snapshot, Response: answer.Response}
	}
	unseen := []error{dispatch.ErrNoInstance, dispatch.ErrNoPlace, dispatch.ErrNoStart, dispatch.ErrBusy, runtime.ErrNotStarted}
	return directResult{
		Error:  strings.ToValidUTF8(fmt.Sprintf("on %s, %v", s.config.Name, err), "?"),
		NotRun: slices.ContainsFunc(unseen, func(kind error) bool { return errors.Is(err, kind) }),
	}
}
