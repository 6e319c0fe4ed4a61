package disks

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Copy makes the folder at to an image of the one at from, whose process must be down.
func Copy(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// FlipBits flips one bit in each file that matches a pattern. at picks the byte,
// given how many there are before the zeros that pad the file's end.
func FlipBits(pattern string, at func(used int) int) error {
	return edit(pattern, func(path string, content []byte) error {
		used := len(bytes.TrimRight(content, "\x00"))
		if used == 0 {
			return nil
		}
		n := min(at(used), used-1)
		return overwrite(path, []byte{content[n] ^ 0x10}, int64(n))
	})
}

// FlipEvery flips a bit at an offset, and at every step after it, in each file that matches a pattern.
func FlipEvery(pattern string, offset, step int) error {
	return edit(pattern, func(path string, content []byte) error {
		for n, used := offset, len(bytes.TrimRight(content, "\x00")); n < used; n += step {
			content[n] ^= 0x10
		}
		return overwrite(path, content, 0)
	})
}

// AppendNoise ends each file that matches a pattern with a write that was cut short.
func AppendNoise(pattern string) error {
	return edit(pattern, func(path string, content []byte) error { return scribble(path, int64(len(content)), tornAfter) })
}

func edit(pattern string, change func(path string, content []byte) error) error {
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		return errors.Join(fmt.Errorf("no file matches %s", pattern), err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err == nil {
			err = change(path, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func scribble(path string, offset, length int64) error {
	noise := make([]byte, length)
	rand.Read(noise) // never fails
	return overwrite(path, noise, offset)
}

func overwrite(path string, b []byte, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(b, offset)
	return errors.Join(err, file.Close())
}
