// Package demo runs a scripted recovery on a temporary local cluster, through the public
// API and NBD only.
//
// Invariant: Run leaves no process or file behind, also after an error or an interruption.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

const cleanupTimeout = time.Minute

// Step is one completed step.
type Step struct {
	Description string  `json:"description"`
	Seconds     float64 `json:"seconds"`
}

// Result is the outcome of a successful run.
type Result struct {
	Steps         []Step  `json:"steps"`
	VerifiedBytes int     `json:"verified_bytes"`
	TotalSeconds  float64 `json:"total_seconds"`
}

type action struct {
	description string
	run         func(context.Context) error
}

// Run executes the demonstration with the varve binary at executable, and prints each step to output.
func Run(ctx context.Context, executable string, output io.Writer) (Result, error) {
	s := &scenario{executable: executable}
	var result Result
	var err error
	for _, next := range s.listActions() {
		if err = result.runAction(ctx, next, output); err != nil {
			break
		}
	}
	cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	err = errors.Join(err, result.runAction(cleanupCtx, action{"Stop the nodes and remove their files", s.removeCluster}, output))
	result.VerifiedBytes = len(s.original)
	return result, err
}

func (r *Result) runAction(ctx context.Context, next action, output io.Writer) error {
	fmt.Fprintf(output, "%-72s", next.description)
	startTime := time.Now()
	if err := next.run(ctx); err != nil {
		fmt.Fprintln(output, "  failed")
		return fmt.Errorf("step %q: %w", next.description, err)
	}
	seconds := time.Since(startTime).Seconds()
	fmt.Fprintf(output, "%7.3f s\n", seconds)
	r.Steps = append(r.Steps, Step{Description: next.description, Seconds: seconds})
	r.TotalSeconds += seconds
	return nil
}
