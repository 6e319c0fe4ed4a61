package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
)

const (
	storeName cluster.Process = "site/store-0"
	pollEvery                 = 10 * time.Millisecond
)

// store is the first store of bench/onesite.
type store struct {
	cores           string
	admin, logAdmin string
	process         *exec.Cmd
}

// takeOver replaces the process that bench/onesite has started with one on the store's own cores.
func (s *store) takeOver(ctx context.Context) error {
	found := regexp.MustCompile(`store=(\d+)`).FindStringSubmatch(os.Getenv("SERVERS"))
	if found == nil {
		return errors.New("run this inside bench/onesite")
	}
	layout, err := cluster.Load(clusterFile())
	if err != nil {
		return err
	}
	s.admin, s.logAdmin = layout.Endpoint(storeName).Admin, layout.Endpoint(cluster.LogAt(storeName.Place())).Admin
	if _, err := s.await(ctx, func(now storeapi.Status) bool { return now.Serving }); err != nil {
		return err
	}
	pid, _ := strconv.Atoi(found[1])
	for signal := syscall.SIGTERM; syscall.Kill(pid, signal) == nil; signal = 0 {
		if !clock.Sleep(ctx, pollEvery) {
			return ctx.Err()
		}
	}
	return s.start()
}

func clusterFile() string { return filepath.Join(os.Getenv("CLUSTER"), "cluster.toml") }

func (s *store) start() error {
	dir := filepath.Join(filepath.Dir(os.Getenv("CLUSTER")), string(storeName))
	words := []string{os.Getenv("HOLDOUT"), "serve", string(storeName), "--cluster", clusterFile(), "--dir", dir}
	if s.cores != "" {
		words = append([]string{"taskset", "-c", s.cores}, words...)
	}
	s.process = exec.Command(words[0], words[1:]...)
	s.process.Stderr = os.Stderr
	return s.process.Start()
}

func (s *store) kill() {
	s.process.Process.Kill()
	s.process.Wait()
}

// awaitWarmLog returns once the log has loaded its memory.
func (s *store) awaitWarmLog(ctx context.Context) error {
	warm := regexp.MustCompile(`(?m)^holdout_log_memory_warmth\S* 1$`)
	for {
		metrics, err := get(ctx, s.logAdmin, "/metrics")
		if err != nil || warm.Match(metrics) {
			return err
		}
		clock.Sleep(ctx, 10*pollEvery)
	}
}

func get(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", path, answer.Status)
	}
	return io.ReadAll(answer.Body)
}

// await gives the first status that is as wanted.
func (s *store) await(ctx context.Context, wanted func(storeapi.Status) bool) (storeapi.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		var status storeapi.Status
		text, err := get(ctx, s.admin, "/status")
		if err == nil {
			err = json.Unmarshal(text, &status)
		}
		if err == nil && wanted(status) {
			return status, nil
		}
		if !clock.Sleep(ctx, pollEvery) {
			return status, errors.Join(ctx.Err(), err)
		}
	}
}
