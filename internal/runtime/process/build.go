package process

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/ignore"
	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/oci"
)

// Build returns an archive of the function's folder, or what package oci sends for
// its image. The manifest's build command runs first, on this machine, in a copy.
func Build(ctx context.Context, dir string, fn manifest.Function) ([]byte, error) {
	return BuildAloud(ctx, dir, fn, nil)
}

// BuildAloud is Build, and passes on what the command prints unless output is nil.
//
// As with Docker, the ignore file applies to the folder and not to what the command makes
// of it. The command may ask .git for a version, but no .git is ever in the archive.
func BuildAloud(ctx context.Context, dir string, fn manifest.Function, output io.Writer) ([]byte, error) {
	if fn.Image != "" {
		return buildImage(ctx, dir, fn, output)
	}
	rules, err := ignore.Read(dir, fn.Ship)
	if err != nil {
		return nil, err
	}
	source, err := selectFrom(rules, dir, fn.Build != "")
	if err != nil {
		return nil, err
	}
	if err := rules.CheckDotenvs(dir, source.dotenvs, false); err != nil {
		return nil, err
	}
	built, shipped := dir, source
	if fn.Build != "" {
		if built, err = buildInCopy(ctx, dir, source.kept, fn.Build, output); err != nil {
			if len(source.ignored) > 0 {
				err = fmt.Errorf("%w\n%s", err, rules.BuiltWithout(source.ignored)+orBuildIt)
			}
			return nil, err
		}
		defer os.RemoveAll(built)
		if shipped, err = selectFrom(ignore.Rules{}, built, false); err != nil {
			return nil, err
		}
		if err := rules.CheckDotenvs(dir, shipped.dotenvs, true); err != nil {
			return nil, err
		}
	}
	untracked, err := rules.CheckSecrets(dir, built, shipped.kept)
	if err != nil {
		return nil, err
	}
	if err := checkLinks(dir, built, shipped.links); err != nil {
		return nil, err
	}
	absent := slices.DeleteFunc(source.ignored, func(name string) bool { return shipped.has[name] })
	if user, name := neededButIgnored(rules, dir, built, fn.Command, shipped); name != "" {
		return nil, fmt.Errorf("%s needs %s, which %s leaves out and no build makes. %s", user, name, rules.File, ignore.ShipAdvice+orBuildIt)
	}
	if len(absent) > 0 && output != nil {
		fmt.Fprintln(output, rules.LeftOut(absent)+orBuildIt)
	}
	if untracked = slices.DeleteFunc(untracked, func(name string) bool { return !source.has[name] }); len(untracked) > 0 && output != nil {
		fmt.Fprintln(output, rules.ShippedUntracked(untracked))
	}
	return pack(built, shipped.kept, shareable)
}

const orBuildIt = ", or have build make it."

// buildImage gives the command the whole folder. None of it ships, and an image's builder heeds its own ignore file.
func buildImage(ctx context.Context, dir string, fn manifest.Function, output io.Writer) ([]byte, error) {
	if fn.Build == "" {
		return oci.Pack(ctx, dir, fn.Image)
	}
	all, err := selectFrom(ignore.Rules{}, dir, true)
	if err != nil {
		return nil, err
	}
	built, err := buildInCopy(ctx, dir, all.kept, fn.Build, output)
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(built)
	return oci.Pack(ctx, built, fn.Image)
}

// buildInCopy runs a command in a copy of the named entries of dir. The caller removes the copy.
func buildInCopy(ctx context.Context, dir string, names []string, command string, output io.Writer) (_ string, err error) {
	packed, err := pack(dir, names, asItIs)
	if err != nil {
		return "", err
	}
	scratch, err := os.MkdirTemp("", "forktree-build-")
	if err != nil {
		return "", err
	}
	defer func() {
		if err != nil {
			os.RemoveAll(scratch)
		}
	}()
	root, err := os.OpenRoot(scratch)
	if err != nil {
		return "", err
	}
	defer root.Close()
	if err := archive.Unpack(bytes.NewReader(packed), root, -1); err != nil {
		return "", err
	}
	cmd := exec.CommandContext(ctx, "sh", "-ec", command)
	var unseen bytes.Buffer
	output = cmp.Or[io.Writer](output, &unseen)
	cmd.Dir, cmd.Stdout, cmd.Stderr = scratch, output, output
	if err := cmd.Run(); err != nil {
		return "", fmt.Errorf("building %s: %w%s", dir, err, strings.TrimRight("\n"+unseen.String(), " \n"))
	}
	return scratch, nil
}

func pack(dir string, names []string, amend func(*tar.Header)) ([]byte, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var packed bytes.Buffer
	if err := archive.PackOnly(&packed, root, amend, names); err != nil {
		return nil, fmt.Errorf("packing %s: %w", dir, err)
	}
	return packed.Bytes(), nil
}

// asItIs keeps exact times, by which a build tells what is out of date. It only lets the build write to its own copy.
func asItIs(header *tar.Header) { header.Mode |= 0o600 }

// shareable lets the function's user, who will not own the files, read them.
// Whole seconds keep the headers of thousands of files short.
func shareable(header *tar.Header) {
	header.ModTime = header.ModTime.Truncate(time.Second)
	if header.Mode&0o100 != 0 {
		header.Mode = 0o755
	} else {
		header.Mode = 0o644
	}
}
