package api

import (
	"cmp"
	"context"
	"math"
	"path"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/revocation"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/audit"
)

const (
	maxAuditRecordCount = 1000
	auditQueryTimeout   = 5 * time.Second
)

var listAuditMethod = transport.Method{Code: 0x0703, Lane: transport.LaneBulk, Name: "node.listAudit", Match: transport.MatchName}

type auditQuery struct {
	Before clock.Timestamp
	Limit  int
}

type securityService struct {
	varvev1.UnimplementedSecurityServiceServer
	Config
}

func newSecurityService(config Config) *securityService {
	s := &securityService{Config: config}
	transport.HandleTyped(config.Endpoint, listAuditMethod, s.listLocalAuditRecords)
	return s
}

func (s *securityService) RevokeCredential(ctx context.Context, request *varvev1.RevokeCredentialRequest) (*varvev1.Revocation, error) {
	serial, err := pki.ParseSerial(request.Serial)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	requester := getCaller(ctx)
	if serial == requester.Serial {
		return nil, status.Errorf(codes.FailedPrecondition, "serial %s is the credential of this request; run `varve credential rotate` first", serial)
	}
	if holders := s.Node.ListCredentialHolders(ctx, serial); len(holders) > 0 {
		return nil, status.Errorf(codes.FailedPrecondition,
			"%d nodes, among them %s, use serial %s; first run `varve credential rotate --join FILE`, copy the file to the nodes and send them SIGHUP",
			len(holders), holders[0], serial)
	}
	record, err := s.Revocations.AddRecord(ctx, revocation.Record{Serial: serial, Time: s.Clock.ReadInterval().Midpoint(), RevokedBy: requester.Name})
	return formatRevocation(record), err
}

func (s *securityService) ListRevocations(ctx context.Context, _ *varvev1.ListRevocationsRequest) (*varvev1.ListRevocationsResponse, error) {
	records, err := s.Revocations.ListRecords(ctx)
	response := &varvev1.ListRevocationsResponse{}
	for _, record := range records {
		response.Revocations = append(response.Revocations, formatRevocation(record.Value))
	}
	return response, err
}

func formatRevocation(record revocation.Record) *varvev1.Revocation {
	return &varvev1.Revocation{Serial: record.Serial, Time: FormatTimestamp(record.Time), RevokedBy: record.RevokedBy}
}

func (s *securityService) ListAuditRecords(ctx context.Context, request *varvev1.ListAuditRecordsRequest) (*varvev1.ListAuditRecordsResponse, error) {
	if request.Limit < 1 || request.Limit > maxAuditRecordCount {
		return nil, status.Errorf(codes.InvalidArgument, "limit %d is not between 1 and %d", request.Limit, maxAuditRecordCount)
	}
	query := auditQuery{Before: cmp.Or(parseTimestamp(request.Before), math.MaxInt64), Limit: int(request.Limit)}
	response := &varvev1.ListAuditRecordsResponse{}
	for nodes := range slices.Chunk(s.Members.GetSnapshot().ListAllNodes(), broadcastConcurrency) {
		recordsByNode := CallNodes[auditQuery, []*varvev1.AuditRecord](ctx, s.Endpoint, nodes, listAuditMethod, query, auditQueryTimeout)
		for _, node := range nodes {
			records, hasAnswered := recordsByNode[node.Name]
			if !hasAnswered && (node.Up || !node.IsClientOnly) {
				response.UnreachableNodes = append(response.UnreachableNodes, string(node.Name))
			}
			response.Records = append(response.Records, records...)
		}
		slices.SortFunc(response.Records, func(a, b *varvev1.AuditRecord) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
		response.Records = response.Records[max(len(response.Records)-query.Limit, 0):]
	}
	return response, nil
}

func (s *securityService) listLocalAuditRecords(_ context.Context, _ id.Node, query auditQuery) ([]*varvev1.AuditRecord, error) {
	records, err := s.Audit.ListRecords(query.Before.Time(), query.Limit)
	var messages []*varvev1.AuditRecord
	for _, record := range records {
		messages = append(messages, &varvev1.AuditRecord{
			Time: timestamppb.New(record.Time), Node: string(record.Node),
			Caller: record.Caller, Role: string(record.Role), Serial: record.Serial, Address: record.Address,
			Method: record.Method, Request: record.Request, Outcome: record.Outcome,
		})
	}
	return messages, err
}

func (s *Server) newAuditRecord(requester caller, method string, request any) audit.Record {
	record := audit.Record{
		Time: s.config.Clock.ReadInterval().Midpoint().Time(), Node: s.config.Endpoint.GetSelf(),
		Caller: requester.Name, Role: requester.Role, Serial: requester.Serial, Address: requester.address,
		Method: path.Base(method),
	}
	if pairing, ok := request.(*varvev1.SetPeerRequest); ok {
		pairing = proto.CloneOf(pairing)
		pairing.Credential, request = nil, pairing // The credential has a private key.
	}
	if message, ok := request.(proto.Message); ok {
		record.Request = formatAuditedRequest(message)
	}
	return record
}
