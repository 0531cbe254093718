package labnode

import (
	"log/slog"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
)

// The signals with which the harness starts and stops a node's CPU profile.
const (
	StartProfile = syscall.SIGUSR1
	StopProfile  = syscall.SIGUSR2
)

// profileOnSignal serves those signals for the rest of the process's life.
func profileOnSignal(path string) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, StartProfile, StopProfile)
	go func() {
		for s := range signals {
			if s != StartProfile {
				continue
			}
			if err := profileUntil(signals, path); err != nil {
				slog.Warn("no CPU profile", "err", err)
			}
		}
	}()
}

func profileUntil(stop <-chan os.Signal, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	<-stop
	pprof.StopCPUProfile()
	return nil
}
