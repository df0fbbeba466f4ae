//! TLS 1.3 with raw Ed25519 keys (RFC 7250) at both ends, and the class named by ALPN.
//!
//! A caller checks the server's key before it shows its own. A node names its own address, and could
//! otherwise pass its verifiers' handshakes on to another node, to crowd out their real connections.

use std::io;
use std::sync::Arc;

use protocol::{PublicKey, SecretKey, Signature, TrafficClass};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, ClientConfig, CommonState, DigitallySignedStruct};
use rustls::{DistinguishedName, ServerConfig, SignatureScheme, version::TLS13};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::Error;
use crate::error::unreachable;
use crate::inflow::{AboveTls, BeneathTls, Inflow, Silence};

/// What precedes the 32 bytes of a public key in its DER form (RFC 8410).
const PUBLIC_DER_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// What precedes the 32 bytes of a seed in its DER form (RFC 8410).
const SECRET_DER_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Room for a whole frame with its header, which then leaves in one system call.
const BUFFER_BYTES: usize = crate::wire::MAX_FRAME_BYTES as usize + 1024;

const WRONG_KEY: CertificateError = CertificateError::NotValidForName;
const CLASSES: [TrafficClass; 5] = [
    TrafficClass::Proof,
    TrafficClass::Control,
    TrafficClass::Bulk,
    TrafficClass::Lease,
    TrafficClass::Receipt,
];

fn alpn(class: TrafficClass) -> &'static [u8] {
    match class {
        TrafficClass::Proof => b"lanternvault/1/proof",
        TrafficClass::Control => b"lanternvault/1/control",
        TrafficClass::Bulk => b"lanternvault/1/bulk",
        TrafficClass::Lease => b"lanternvault/1/lease",
        TrafficClass::Receipt => b"lanternvault/1/receipt",
    }
}

/// A connection that we made.
pub(crate) type Dialled = AboveTls<client::TlsStream<BeneathTls>>;
/// A connection that a caller made.
pub(crate) type Accepted = AboveTls<server::TlsStream<BeneathTls>>;

impl Accepted {
    pub(crate) fn socket(&mut self) -> &mut TcpStream {
        &mut self.stream.get_mut().0.stream
    }
}

/// The calling end.
#[derive(Clone)]
pub(crate) struct Connector(Arc<ClientConfig>);

impl Connector {
    pub(crate) fn new(key: &SecretKey) -> Self {
        let identity = AlwaysResolvesClientRawPublicKeys::new(identity(key));
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect("ring speaks TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(HoldsItsKey(None)))
            .with_client_cert_resolver(Arc::new(identity));
        // Resumption would shorten the handshake of a repeated connection. No reason for turning it
        // off is recorded, and its gain was not measured. Turn it on only after showing that a
        // resumed session still proves the peer's key. No journal entry discusses it.
        config.resumption = Resumption::disabled();
        Self(Arc::new(config))
    }

    /// Shakes hands with the holder of `key`, and with nobody else.
    pub(crate) async fn connect(
        &self,
        socket: TcpStream,
        key: PublicKey,
        class: TrafficClass,
    ) -> Result<Dialled, Error> {
        let mut config = ClientConfig::clone(&self.0);
        config.dangerous().set_certificate_verifier(Arc::new(HoldsItsKey(Some(key))));
        config.alpn_protocols = vec![alpn(class).to_vec()];
        let shake_hands = async {
            socket.set_nodelay(true)?;
            let name = ServerName::from(socket.peer_addr()?.ip());
            let inflow = Inflow::from_server(class);
            let silence = class.has_long_bodies().then(Silence::default);
            let mut socket = BeneathTls::new(socket, inflow.clone(), silence);
            socket.bound_unsent()?;
            let mut stream = TlsConnector::from(Arc::new(config)).connect(name, socket).await?;
            stream.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES));
            agreed(stream.get_ref().1).map(|_| AboveTls { stream, inflow })
        };
        shake_hands.await.map_err(|error| {
            let cause = error.get_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>());
            if cause == Some(&WRONG_KEY.into()) { Error::WrongKey } else { unreachable(error) }
        })
    }
}

/// The answering end.
pub(crate) struct Acceptor(TlsAcceptor);

impl Acceptor {
    pub(crate) fn new(key: &SecretKey) -> Self {
        let identity = AlwaysResolvesServerRawPublicKeys::new(identity(key));
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect("ring speaks TLS 1.3")
            .with_client_cert_verifier(Arc::new(HoldsItsKey(None)))
            .with_cert_resolver(Arc::new(identity));
        config.alpn_protocols = CLASSES.map(|class| alpn(class).to_vec()).into();
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Self(Arc::new(config).into())
    }

    /// Shakes hands, and says who called and on which class.
    pub(crate) async fn accept(
        &self,
        socket: TcpStream,
    ) -> io::Result<(Accepted, (PublicKey, TrafficClass))> {
        socket.set_nodelay(true)?;
        let inflow = Inflow::from_caller();
        let socket = BeneathTls::new(socket, inflow.clone(), None);
        let mut stream = self.0.accept(socket).await?;
        let caller @ (_, class) = agreed(stream.get_ref().1)?;
        let (socket, session) = stream.get_mut();
        session.set_buffer_limit(Some(BUFFER_BYTES));
        if class.has_long_bodies() {
            socket.bound_unsent()?;
        }
        Ok((AboveTls { stream, inflow }, caller))
    }
}

/// ring's first choice is P-384, which costs many times as much. A verifier that starts shakes hands
/// with every node twice.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but files travel encrypted")]
fn provider() -> Arc<CryptoProvider> {
    CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() }.into()
}

fn identity(key: &SecretKey) -> Arc<CertifiedKey> {
    let public = [PUBLIC_DER_PREFIX, &key.public().0].concat();
    let secret = [SECRET_DER_PREFIX, &key.seed()].concat();
    let signer = ring::sign::any_eddsa_type(&secret.into()).expect("any seed is a key");
    Arc::new(CertifiedKey::new(vec![public.into()], signer))
}

fn agreed(session: &CommonState) -> io::Result<(PublicKey, TrafficClass)> {
    let key = session.peer_certificates().and_then(|shown| parse_key(shown.first()?).ok());
    let class = CLASSES.into_iter().find(|&class| session.alpn_protocol() == Some(alpn(class)));
    key.zip(class).ok_or_else(|| io::Error::other("the other end named no key or no class"))
}

fn parse_key(der: &[u8]) -> Result<PublicKey, rustls::Error> {
    let bytes = der.strip_prefix(PUBLIC_DER_PREFIX).and_then(|bytes| bytes.try_into().ok());
    Ok(PublicKey(bytes.ok_or(CertificateError::BadEncoding)?))
}

/// Accepts an Ed25519 key that signs the handshake: any caller's, but only this server's.
#[derive(Debug)]
struct HoldsItsKey(Option<PublicKey>);

/// The methods that rustls asks of both kinds of verifier.
macro_rules! check_the_signature {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            match signed.signature().try_into().map(Signature) {
                Ok(signature) if parse_key(key)?.signed(message, &signature) => {
                    Ok(HandshakeSignatureValid::assertion())
                }
                _ => Err(CertificateError::BadSignature.into()),
            }
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for HoldsItsKey {
    check_the_signature!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let is_wanted = Some(parse_key(key)?) == self.0;
        is_wanted.then(ServerCertVerified::assertion).ok_or(WRONG_KEY.into())
    }
}

impl ClientCertVerifier for HoldsItsKey {
    check_the_signature!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        parse_key(key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests;
