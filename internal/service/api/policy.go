package api

import (
	"path"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/pki"
)

type methodRule struct {
	roles     []pki.Role
	isAudited bool
	// worksWhileStarting admits requests before the node has reached the catalog.
	worksWhileStarting bool
	// skipsAdmission is for pings, whose delay would move requests to other nodes, and for the methods that unblock other requests.
	skipsAdmission bool
	// ordersAttempts refuses a delayed attempt of a request that its client has repeated. It
	// is for the methods that could undo a later change that no precondition covers.
	ordersAttempts bool
}

var (
	administrators = []pki.Role{pki.RoleAdministrator}
	operators      = []pki.Role{pki.RoleAdministrator, pki.RoleOperator, pki.RolePaired}
	provisioners   = []pki.Role{pki.RoleAdministrator, pki.RoleOperator, pki.RolePaired, pki.RoleCSI}
	observers      = []pki.Role{pki.RoleAdministrator, pki.RoleOperator, pki.RolePaired, pki.RoleCSI, pki.RoleReadOnly}
)

// policy lists who may call each method. SetRetention, SetHold, SetClusterHold,
// DeleteStandby and DeleteSnapshot further reserve for administrators the requests that destroy history.
var policy = map[string]methodRule{
	varvev1.ClusterService_Ping_FullMethodName:           {roles: observers, worksWhileStarting: true, skipsAdmission: true},
	varvev1.ClusterService_GetStatus_FullMethodName:      {roles: observers, worksWhileStarting: true},
	varvev1.ClusterService_CheckStop_FullMethodName:      {roles: observers, worksWhileStarting: true},
	varvev1.ClusterService_CollectGarbage_FullMethodName: {roles: operators, isAudited: true},
	varvev1.ClusterService_Scrub_FullMethodName:          {roles: operators, isAudited: true},
	varvev1.ClusterService_SetMaintenance_FullMethodName: {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.ClusterService_RemoveNode_FullMethodName:     {roles: administrators, isAudited: true, worksWhileStarting: true, skipsAdmission: true},
	varvev1.ClusterService_AddDisk_FullMethodName:        {roles: administrators, isAudited: true},
	varvev1.ClusterService_RemoveDisk_FullMethodName:     {roles: administrators, isAudited: true},
	varvev1.ClusterService_CreateCatalog_FullMethodName:  {roles: administrators, isAudited: true, worksWhileStarting: true, skipsAdmission: true},

	varvev1.VolumeService_GetVolume_FullMethodName:      {roles: observers},
	varvev1.VolumeService_ListVolumes_FullMethodName:    {roles: observers},
	varvev1.VolumeService_ListViews_FullMethodName:      {roles: observers},
	varvev1.VolumeService_GetHistory_FullMethodName:     {roles: observers},
	varvev1.VolumeService_DiffVolume_FullMethodName:     {roles: observers},
	varvev1.VolumeService_MapOffset_FullMethodName:      {roles: operators},
	varvev1.VolumeService_CreateVolume_FullMethodName:   {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_AttachVolume_FullMethodName:   {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_DetachVolume_FullMethodName:   {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_CloneVolume_FullMethodName:    {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_ResizeVolume_FullMethodName:   {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_DeleteVolume_FullMethodName:   {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_UpdateLabels_FullMethodName:   {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_BeginFormat_FullMethodName:    {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_FinishFormat_FullMethodName:   {roles: provisioners, isAudited: true},
	varvev1.VolumeService_RestoreVolume_FullMethodName:  {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_UndeleteVolume_FullMethodName: {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_SetRetention_FullMethodName:   {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_SetWriteLimits_FullMethodName: {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_SetHold_FullMethodName:        {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_SetClusterHold_FullMethodName: {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_LockCluster_FullMethodName:    {roles: administrators, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_UnlockCluster_FullMethodName:  {roles: administrators, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_PurgeVolume_FullMethodName:    {roles: administrators, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_ExpireHistory_FullMethodName:  {roles: administrators, isAudited: true, ordersAttempts: true},
	varvev1.VolumeService_SalvageVolume_FullMethodName:  {roles: administrators, isAudited: true, ordersAttempts: true},

	varvev1.RestorePlanService_ListRestorePlans_FullMethodName: {roles: observers},
	varvev1.RestorePlanService_BeginRestorePlan_FullMethodName: {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.RestorePlanService_EndRestorePlan_FullMethodName:   {roles: provisioners, isAudited: true},

	varvev1.SnapshotService_ListSnapshots_FullMethodName:       {roles: observers},
	varvev1.SnapshotService_CreateSnapshot_FullMethodName:      {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.SnapshotService_CreateGroupSnapshot_FullMethodName: {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.SnapshotService_DeleteSnapshot_FullMethodName:      {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.SnapshotService_ListSchedules_FullMethodName:       {roles: observers},
	varvev1.SnapshotService_SetSchedule_FullMethodName:         {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.SnapshotService_DeleteSchedule_FullMethodName:      {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.SnapshotService_UndeleteSnapshot_FullMethodName:    {roles: operators, isAudited: true, ordersAttempts: true},

	varvev1.MoveService_ListMoves_FullMethodName:     {roles: observers},
	varvev1.MoveService_ListPeers_FullMethodName:     {roles: observers},
	varvev1.MoveService_CheckPeer_FullMethodName:     {roles: operators},
	varvev1.MoveService_GetLastAborts_FullMethodName: {roles: operators},
	varvev1.MoveService_PrepareMove_FullMethodName:   {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.MoveService_CommitMove_FullMethodName:    {roles: operators, isAudited: true},
	varvev1.MoveService_AbortMove_FullMethodName:     {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.MoveService_SetPeer_FullMethodName:       {roles: administrators, isAudited: true, ordersAttempts: true},
	varvev1.MoveService_RemovePeer_FullMethodName:    {roles: administrators, isAudited: true, ordersAttempts: true},

	varvev1.StandbyService_ListStandbys_FullMethodName:    {roles: observers},
	varvev1.StandbyService_CreateStandby_FullMethodName:   {roles: provisioners, isAudited: true, ordersAttempts: true},
	varvev1.StandbyService_CloneStandby_FullMethodName:    {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.StandbyService_DeleteStandby_FullMethodName:   {roles: operators, isAudited: true, ordersAttempts: true},
	varvev1.StandbyService_PromoteStandbys_FullMethodName: {roles: administrators, isAudited: true, ordersAttempts: true},

	varvev1.BackupService_CreateBackup_FullMethodName:   {roles: administrators, isAudited: true},
	varvev1.BackupService_ClaimVolumes_FullMethodName:   {roles: administrators, isAudited: true},
	varvev1.BackupService_ReleaseBackups_FullMethodName: {roles: administrators, isAudited: true, ordersAttempts: true},

	varvev1.FindingService_ListFindings_FullMethodName: {roles: observers},

	varvev1.BlockService_GetBlock_FullMethodName: {roles: administrators, isAudited: true},

	varvev1.SecurityService_ListAuditRecords_FullMethodName: {roles: operators},
	varvev1.SecurityService_ListRevocations_FullMethodName:  {roles: operators},
	varvev1.SecurityService_RevokeCredential_FullMethodName: {roles: administrators, isAudited: true},
}

func (s *Server) authorizeCaller(requester caller, method string) error {
	if s.config.Revocations.IsRevoked(requester.Identity) {
		return status.Errorf(codes.Unauthenticated, "credential %q with serial %s is revoked; ask an administrator for a new one",
			requester.Name, requester.Serial)
	}
	if roles := policy[method].roles; !slices.Contains(roles, requester.Role) {
		return status.Errorf(codes.PermissionDenied, "role %q may not call %s; use a credential with one of the roles %q",
			requester.Role, path.Base(method), roles)
	}
	// The handshake has checked the expiry only for the start of the connection.
	if err := requester.CheckExpiry(time.Now()); err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	return nil
}
