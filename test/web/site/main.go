// Site is the server that package web's tests deploy: go-httpbin and a gRPC service, in HTTP/1 and in HTTP/2.
package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/mccutchen/go-httpbin/v2/httpbin"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"
)

func main() {
	rpc := grpc.NewServer()
	pb.RegisterTestServiceServer(rpc, service{})
	routes := http.NewServeMux()
	routes.Handle("/", httpbin.New(httpbin.WithMaxBodySize(8<<20), httpbin.WithMaxDuration(time.Hour)))
	routes.Handle("/grpc.testing.TestService/", rpc)
	routes.HandleFunc("/quiet", quiet)
	routes.HandleFunc("/half", half)
	routes.HandleFunc("/zeros", zeros)
	routes.HandleFunc("/sink", func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	routes.HandleFunc("/hints", hints)
	routes.HandleFunc("/early", early)
	routes.HandleFunc("/events", events)
	server := &http.Server{Addr: os.Args[1], Handler: routes, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	log.Fatal(server.ListenAndServe())
}

// half aborts an answer that has no length.
func half(w http.ResponseWriter, _ *http.Request) {
	fmt.Fprint(w, "half")
	w.(http.Flusher).Flush()
	time.Sleep(300 * time.Millisecond) // by then a gateway treats it as a stream
	panic(http.ErrAbortHandler)
}

// quiet sends one event, and never ends.
func quiet(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", cmp.Or(r.FormValue("type"), "text/event-stream"))
	fmt.Fprint(w, "data: hello\n\n")
	w.(http.Flusher).Flush()
	<-r.Context().Done()
}

func hints(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Link", "</seats.css>; rel=preload; as=style")
	w.Header().Set("Forktree-Instance", "forged")
	w.WriteHeader(http.StatusEarlyHints)
	fmt.Fprint(w, "seats")
}

// early answers, and only then reads the request.
func early(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/2 always is
	w.Header().Set("Content-Length", "2")
	fmt.Fprint(w, "ok")
	w.(http.Flusher).Flush()
	_, _ = io.Copy(io.Discard, r.Body)
}

// events sends n, each in a write of its own.
func events(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	for left, _ := strconv.Atoi(r.FormValue("n")); left > 0; left-- {
		fmt.Fprintf(w, "data: %d seats are left\n\n", left)
		w.(http.Flusher).Flush()
		time.Sleep(time.Millisecond)
	}
}

func zeros(w http.ResponseWriter, r *http.Request) {
	left, _ := strconv.Atoi(r.FormValue("n"))
	w.Header().Set("Content-Length", r.FormValue("n"))
	for block := make([]byte, min(left, 256<<10)); left > 0; left -= len(block) {
		if _, err := w.Write(block[:min(left, len(block))]); err != nil {
			return
		}
	}
}

type service struct {
	pb.UnimplementedTestServiceServer
}

func (service) UnaryCall(_ context.Context, r *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	return &pb.SimpleResponse{Payload: r.Payload}, status.Error(codes.Code(r.ResponseStatus.GetCode()), r.ResponseStatus.GetMessage())
}

func (service) StreamingOutputCall(r *pb.StreamingOutputCallRequest, stream pb.TestService_StreamingOutputCallServer) error {
	for _, asked := range r.ResponseParameters {
		if err := stream.Send(&pb.StreamingOutputCallResponse{Payload: &pb.Payload{Body: make([]byte, asked.Size)}}); err != nil {
			return err
		}
	}
	return nil
}

func (service) StreamingInputCall(stream pb.TestService_StreamingInputCallServer) error {
	var total pb.StreamingInputCallResponse
	for {
		r, err := stream.Recv()
		if err == io.EOF {
			return stream.SendAndClose(&total)
		} else if err != nil {
			return err
		}
		total.AggregatedPayloadSize += int32(len(r.Payload.Body))
	}
}

// FullDuplexCall speaks first, and then sends back what it gets.
func (service) FullDuplexCall(stream pb.TestService_FullDuplexCallServer) error {
	say := &pb.Payload{Body: []byte("hello")}
	for stream.Send(&pb.StreamingOutputCallResponse{Payload: say}) == nil {
		r, err := stream.Recv()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		say = r.Payload
	}
	return stream.Context().Err()
}
