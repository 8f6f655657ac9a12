package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/config"
)

// loadedCredential is the node's credential, parsed. It is immutable.
type loadedCredential struct {
	identity     pki.Identity
	clientConfig *tls.Config
}

func (p *process) installCredential(credential pki.Credential) error {
	identity, identityErr := credential.GetIdentity()
	clientConfig, configErr := credential.NewClientConfig(pki.ServiceData)
	if err := errors.Join(identityErr, configErr, credential.CheckExpiry()); err != nil {
		return err
	}
	if identity.Role != pki.RoleNode || !credential.IsSignedBy(p.join.Credential.Authority) {
		return fmt.Errorf("%s holds no node credential of cluster %q", p.options.JoinPath, p.join.Cluster)
	}
	p.credential.Store(&loadedCredential{identity: identity, clientConfig: clientConfig})
	return nil
}

func (p *process) openNetwork() error {
	serverConfig, err := p.join.Credential.NewServerConfig()
	if err != nil {
		return err
	}
	serverConfig.Certificates = nil
	serverConfig.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &p.credential.Load().clientConfig.Certificates[0], nil
	}
	listener, err := p.environment.Listen(p.options.ListenAddress)
	if err != nil {
		return fmt.Errorf("%w; free that port, or change --advertise or --listen", err)
	}
	p.mux = transport.NewMux(listener, serverConfig, p.logger)
	p.addCleanup(p.mux.Close)
	p.endpoint = transport.NewEndpoint(transport.Config{Self: p.self.Name, Dial: p.dialNode, Logger: p.logger})
	return nil
}

// startNetwork serves other nodes. All transport handlers must be registered by now.
func (p *process) startNetwork() {
	p.mux.RefuseRevoked(p.revocations.IsRevoked)
	listener := p.environment.ListenForNodes(p.mux)
	p.startTask("transport", func(context.Context) error { return p.endpoint.Serve(listener) })
	p.addInfallibleCleanup(p.endpoint.Close)
	p.addInfallibleCleanup(p.moves.Gateway.Close) // The endpoint waits for handlers that only this ends.
	p.startTask("credential reload", p.serveReloads)
}

func (p *process) dialNode(ctx context.Context, name id.Node) (net.Conn, error) {
	node, exists := p.members.GetSnapshot().GetNode(name)
	if !exists {
		return nil, fmt.Errorf("node %s is not a known member", name)
	}
	return p.environment.DialNode(ctx, node.Address, p.credential.Load().clientConfig)
}

func (p *process) dialService(ctx context.Context, address string, service pki.Service) (net.Conn, error) {
	clientConfig := p.credential.Load().clientConfig.Clone()
	clientConfig.ServerName = string(service)
	return p.environment.Dial.DialTLS(ctx, address, clientConfig)
}

func (p *process) serveReloads(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.options.Reload:
		}
		if err := p.reloadCredential(); err != nil {
			p.logger.Error("cannot reload the credential", "error", err)
		} else {
			identity := p.credential.Load().identity
			p.logger.Info("credential reloaded", "serial", identity.Serial, "expires", identity.NotAfter.Format(time.RFC3339))
		}
	}
}

func (p *process) reloadCredential() error {
	join, err := config.LoadJoin(p.options.JoinPath)
	if err != nil {
		return err
	}
	if err := p.installCredential(join.Credential); err != nil {
		return err
	}
	return p.voters.SetCredential(join.Credential)
}

func deriveListenAddress(advertiseAddress string) string {
	if _, port, err := net.SplitHostPort(advertiseAddress); err == nil && !config.IsLoopback(advertiseAddress) {
		return ":" + port
	}
	return advertiseAddress
}
