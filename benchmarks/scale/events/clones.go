package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

const cloneConcurrency = 16

func getCloneName(index int) string { return fmt.Sprint("clone-", index) }

// createClones creates the volumes of --volumes. It uses the API, because a process per volume would take most of the run.
func (a *agedCluster) createClones(ctx context.Context) error {
	if a.cloneCount == 0 {
		return nil
	}
	const source = "clone-source"
	configuration, err := config.LoadClient(a.environment.GetConfigPath())
	if err := errors.Join(err, a.writeVolume(ctx, source, 0, rand.Uint64(), blocksPerWrite)); err != nil {
		return err
	}
	api, err := client.New(configuration.Clusters[0])
	if err != nil {
		return err
	}
	clones, ctx := errgroup.WithContext(ctx)
	clones.SetLimit(cloneConcurrency)
	for index := range a.cloneCount {
		clones.Go(func() error {
			_, err := api.CloneVolume(ctx, &varvev1.CloneVolumeRequest{Source: source, Name: getCloneName(index)})
			return err
		})
	}
	return errors.Join(clones.Wait(), api.Close())
}
