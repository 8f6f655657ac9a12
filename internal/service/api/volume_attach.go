package api

import (
	"cmp"
	"context"
	"net"
	"strings"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func (s *volumeService) AttachVolume(ctx context.Context, request *varvev1.AttachVolumeRequest) (*varvev1.Attachment, error) {
	precondition, err := parsePrecondition(request.Precondition, request.At == nil && (request.Force || request.TakeoverDelay != nil))
	if err != nil {
		return nil, err
	}
	node, err := s.selectNode(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.At == nil && !request.Force {
		if err := s.Volumes.CheckRestoreFinished(ctx, request.Name); err != nil {
			return nil, err
		}
	}
	var attachment volume.Attachment
	attempt, _ := ParseAttempt(ctx) // startAttempt has validated it.
	var detachCount *uint64
	if request.Precondition != nil {
		detachCount = request.Precondition.DetachCount
	}
	if request.At != nil {
		attachment, err = s.Volumes.AttachAt(ctx, volume.AttachAtRequest{
			Name: request.Name, Node: node, Device: request.Device, At: parseInstant(request.At), DetachCount: detachCount, Attempt: attempt,
		})
	} else {
		attachment, err = s.Volumes.Attach(ctx, volume.AttachRequest{
			Name: request.Name, Node: node, Device: request.Device, Force: request.Force, Precondition: precondition,
			TakeoverDelay: request.TakeoverDelay.AsDuration(), ForFormat: request.ForFormat, DetachCount: detachCount, Attempt: attempt,
		})
	}
	if err != nil {
		return nil, err
	}
	response := &varvev1.Attachment{
		Volume: request.Name, NbdUri: attachment.URI, Node: string(attachment.Node), Epoch: uint64(attachment.Epoch),
		Id: attachment.ID.String(), ViewTime: FormatTimestamp(attachment.Time),
	}
	if attachment.Device != "" {
		response.Device = &attachment.Device
	}
	return response, nil
}

// selectNode prefers a node on the caller's machine, because only there is the
// Unix socket of any use, and then one that has the requested attachment. The empty name leaves the choice to the volume manager.
func (s *volumeService) selectNode(ctx context.Context, request *varvev1.AttachVolumeRequest) (id.Node, error) {
	if request.Node != "" {
		return id.Node(request.Node), nil
	}
	info, err := s.Volumes.Get(ctx, request.Name)
	if err != nil {
		return "", err
	}
	callerIP := getHost(getCaller(ctx).address)
	var selected id.Node
	var localNodes []id.Node
	for _, node := range s.Members.GetSnapshot().ListAllNodes() {
		host := getHost(node.Address)
		if !node.Up || node.State != membership.Active || host != callerIP && !strings.EqualFold(host, request.ClientHost) {
			continue
		}
		if node.Name == info.AttachedNode && !request.Force && request.At == nil {
			return node.Name, nil
		}
		if selected == "" || node.Name == s.Endpoint.GetSelf() {
			selected = node.Name
		}
		localNodes = append(localNodes, node.Name)
	}
	// A later attempt must not return to the node that the client has abandoned. AttachAt ends the view there.
	if request.At != nil && len(localNodes) != 1 && catalog.GetAttempt(ctx).Number == 0 {
		view := volume.AttachAtRequest{Name: request.Name, At: parseInstant(request.At), Device: request.Device}
		viewNode, err := s.Volumes.FindViewNode(ctx, view, localNodes)
		return cmp.Or(viewNode, selected), err
	}
	return selected, nil
}

func getHost(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

func (s *volumeService) DetachVolume(ctx context.Context, request *varvev1.DetachVolumeRequest) (*varvev1.Volume, error) {
	precondition, err := parsePrecondition(request.Precondition, !request.Views)
	if err != nil {
		return nil, err
	}
	if request.Views {
		err = s.Volumes.DetachViews(ctx, request.Name, id.Node(request.Node))
	} else {
		err = s.Volumes.Detach(ctx, volume.DetachRequest{
			Name: request.Name, Node: id.Node(request.Node), TakeoverDelay: request.TakeoverDelay.AsDuration(), Precondition: precondition,
			SkipFenceResumption: request.SkipFenceResumption,
		})
	}
	if err != nil {
		return nil, err
	}
	return formatVolumeResult(s.Volumes.Get(ctx, request.Name))
}
