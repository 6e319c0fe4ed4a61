package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"holdout/internal/lab/demo"
)

// checkCopies fails if a store at one of the sites has taken no copy, since the run has then missed its case.
func (c *cluster) checkCopies(sites []string) error {
	manifest, err := demo.ReadManifest(c.dir)
	if err != nil {
		return err
	}
	var megabytes []uint64
	for _, p := range manifest.Processes {
		if slices.Contains(sites, p.Name.Place()) && strings.Contains(string(p.Name), "/store") {
			bytes, err := copiedBytes(p.Admin)
			if err != nil {
				return err
			}
			if bytes == 0 {
				return fmt.Errorf("%s has taken no copy", p.Name)
			}
			megabytes = append(megabytes, bytes/1e6)
		}
	}
	fmt.Println("MB copied by each store:", megabytes)
	return nil
}

// emptyStores deletes the folders of a site's stores, which must not be running.
func (c *cluster) emptyStores(site string) error {
	manifest, err := demo.ReadManifest(c.dir)
	if err != nil {
		return err
	}
	for _, p := range manifest.Processes {
		if p.Name.Place() == site && strings.Contains(string(p.Name), "/store") {
			if err := os.RemoveAll(p.Dir); err != nil {
				return err
			}
		}
	}
	return nil
}

func copiedBytes(admin string) (uint64, error) {
	answer, err := (&http.Client{Timeout: 5 * time.Second}).Get(admin + "/status")
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	var status struct {
		CopiedBytes uint64 `json:"copied_bytes"`
	}
	err = json.NewDecoder(answer.Body).Decode(&status)
	return status.CopiedBytes, err
}
