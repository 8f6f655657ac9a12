package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/voter"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/node"
	"github.com/varve-storage/varve/internal/sys/atomicfile"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// maxBackupBytes admits about two million volumes and snapshots.
const maxBackupBytes = 1 << 30

func newClusterBackupCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --out FILE",
		Short: "Save the catalog, which holds the root hashes of all volumes",
		Long: `Save the catalog, which holds the root hashes of all volumes. The file has no volume data.
The cluster retains the data that it names until the backup is released.`,
		Example: "  varve cluster backup --out catalog.backup",
		Args:    cobra.NoArgs,
	}
	path := addBackupOutputFlag(command)
	var keep time.Duration
	addRetentionFlag(command, &keep, "keep", "1d", "release the backups that are older than this")
	acceptIncomplete := command.Flags().Bool("accept-incomplete", false, "save a volume whose write log cannot be published as of its last publish")
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		// A backup that cannot be saved would pin data for nothing.
		if err := checkWritableFile(*path); err != nil {
			return err
		}
		service := varvev1.NewBackupServiceClient(cluster)
		backup, err := service.CreateBackup(ctx, &varvev1.CreateBackupRequest{AcceptIncomplete: *acceptIncomplete}, grpc.MaxCallRecvMsgSize(maxBackupBytes))
		if err != nil {
			return err
		}
		if err := atomicfile.Write(*path, backup.Content); err != nil {
			return err
		}
		createdAt := clock.FromTime(backup.CreatedAt.AsTime())
		horizon := createdAt.Add(-keep)
		released, err := service.ReleaseBackups(ctx, &varvev1.ReleaseBackupsRequest{Before: timestamppb.New(horizon.Time())})
		if err != nil {
			return err
		}
		note := fmt.Sprintf("Backups from before %s are no longer restorable.", horizon)
		if released.GetLimitedByLock() {
			note = fmt.Sprintf("The cluster is locked, so backups from before %s stay restorable until the first backup after its unlock delay.", horizon)
		}
		return app.printBackup(*path, createdAt, int(backup.VolumeCount), note, backup.IncompleteVolumes...)
	})
	return command
}

func newClusterReleaseBackupsCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "release-backups",
		Short:   "Free the data that catalog backups retain, which makes them all unrestorable",
		Example: "  varve cluster release-backups",
		Args:    cobra.NoArgs,
	}
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		result, err := varvev1.NewBackupServiceClient(cluster).ReleaseBackups(ctx, &varvev1.ReleaseBackupsRequest{})
		if err != nil {
			return err
		}
		return app.printResult(result, func(w io.Writer) { fmt.Fprintln(w, "Released backups:", result.ReleasedBackupCount) })
	})
	return command
}

func newClusterSalvageCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "salvage --data-dir DIR --out FILE",
		Short:   "Make a catalog backup from a stopped voter's disk, after the quorum is lost",
		Example: "  varve cluster salvage --data-dir /var/lib/varve --out catalog.backup",
		Args:    cobra.NoArgs,
	}
	path, dataDirectory := addBackupOutputFlag(command), addStoppedVoterFlag(command)
	acceptDamagedLog := command.Flags().Bool("accept-damaged-log", false, "if the voter's log is unreadable, salvage without its last 30 s of commits")
	command.RunE = func(*cobra.Command, []string) error {
		return node.UseCatalogDirectory(*dataDirectory, func(directory string) error {
			backup, err := salvageReplica(directory, *acceptDamagedLog)
			if err != nil {
				return err
			}
			content, err := catalog.EncodeBackup(backup)
			if err != nil {
				return err
			}
			if err := atomicfile.Write(*path, content); err != nil {
				return err
			}
			return app.printBackup(*path, backup.CreatedAt, backup.CountVolumes(), "Next, stop all nodes and run `varve cluster restore` on every voter.")
		})
	}
	return command
}

func salvageReplica(catalogDirectory string, acceptDamagedLog bool) (catalog.Backup, error) {
	backup, err := voter.SalvageReplica(catalogDirectory, clock.System{}.ReadWall(), acceptDamagedLog)
	if err != nil {
		return backup, err
	}
	saveTime, err := retention.FindSaveTime(backup)
	if err != nil {
		return backup, err
	}
	return backup, backup.ConfirmCommitsThrough(saveTime)
}

func newClusterRestoreCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE --data-dir DIR (--peers NAMES | --no-peers)",
		Short: "Replace a lost catalog with a backup, offline",
		Long: `Replace a lost catalog with a backup. Stop all nodes, run this on every voter, and start
them again. Every change after the backup is lost. To roll back a volume, use "varve volume restore".

A backup does not record later pairings, so --peers names every cluster paired since. The nodes add
those that a volume has moved to or from. No volume attaches until every node and each of those
clusters has answered or is removed, or until "varve cluster claim".`,
		Example: "  varve cluster restore catalog.backup --data-dir /var/lib/varve --peers west",
		Args:    cobra.ExactArgs(1),
	}
	dataDirectory := addStoppedVoterFlag(command)
	peerNames := command.Flags().StringSlice("peers", nil, "`NAMES` of all clusters paired since the backup")
	hasNoPeers := command.Flags().Bool("no-peers", false, "confirm that no cluster was paired since the backup")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *hasNoPeers == (len(*peerNames) > 0) {
			return newUsageError("pass either --peers with all clusters paired since the backup, or --no-peers")
		}
		content, err := readBackupFile(arguments[0])
		if err != nil {
			return err
		}
		if content, err = catalog.AddExpectedPeers(content, *peerNames); err != nil {
			return fmt.Errorf("restore %s: %w", arguments[0], err)
		}
		return node.UseCatalogDirectory(*dataDirectory, func(directory string) error {
			backup, err := catalog.DecodeBackup(content)
			if err == nil {
				err = node.CheckBackupCatalog(*dataDirectory, backup)
			}
			isEarlier := false
			if err == nil {
				isEarlier, err = backup.PrecedesHandoverRecords()
			}
			if err == nil {
				backup, err = voter.StageRestore(directory, content, clock.System{}.ReadWall())
			}
			if err != nil {
				return fmt.Errorf("restore %s: %w", arguments[0], err)
			}
			note := "Next, run this command on the other voters, then start all nodes."
			if isEarlier {
				note = "The backup is below cluster version 3. If the cluster never reached that version, a volume that\n" +
					"moved here after the backup may be lost unless you pair its source again.\n" + note
			}
			return app.printBackup(arguments[0], backup.CreatedAt, backup.CountVolumes(), note)
		})
	}
	return command
}

func addBackupOutputFlag(command *cobra.Command) *string {
	path := command.Flags().String("out", "", "`FILE` to write")
	requireFlags(command, "out")
	return path
}

func addStoppedVoterFlag(command *cobra.Command) *string {
	directory := command.Flags().String("data-dir", "", "data `DIR` of the stopped voter")
	requireFlags(command, "data-dir")
	return directory
}

func checkWritableFile(path string) error {
	if info, err := os.Stat(filepath.Clean(path)); err == nil && !info.Mode().IsRegular() {
		return newUsageError("--out %q is not a regular file", path)
	}
	path, err := atomicfile.ResolveTarget(path)
	if err != nil {
		return err
	}
	if err := unix.Access(filepath.Dir(path), unix.W_OK); err != nil {
		return fmt.Errorf("cannot write to directory %s: %w", filepath.Dir(path), err)
	}
	return nil
}

func readBackupFile(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || info.Size() > maxBackupBytes) {
		return nil, fmt.Errorf("%s is not a catalog backup, which is a regular file of at most %d bytes", path, maxBackupBytes)
	}
	return os.ReadFile(path)
}

func (app *application) printBackup(path string, createdAt clock.Timestamp, volumeCount int, note string, incompleteNames ...string) error {
	result := map[string]any{"file": path, "created_at": createdAt.String(), "volume_count": volumeCount}
	if len(incompleteNames) > 0 {
		result["incomplete_volumes"] = incompleteNames
		note = fmt.Sprintf("The volumes %q are saved without their unpublished writes.\n%s", incompleteNames, note)
	}
	return app.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "File:\t%s\nCreated:\t%s\nVolumes:\t%d\n\n%s\n", path, createdAt, volumeCount, note)
	})
}
