use tokio::net::TcpListener;

use super::*;

fn victim() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

/// Shows someone else's key, and signs with its own.
fn impostor() -> Arc<CertifiedKey> {
    let [victim, own] = [victim(), SecretKey::generate()].map(|key| identity(&key));
    Arc::new(CertifiedKey::new(victim.cert.clone(), own.key.clone()))
}

/// Whether the caller, and the server, went through with the handshake.
async fn shake_hands(connector: Connector, acceptor: Acceptor) -> (bool, bool) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (accepted, _) = listener.accept().await.unwrap();
    let dial = connector.connect(socket, victim().public(), TrafficClass::Control);
    let ends = tokio::join!(dial, acceptor.accept(accepted));
    (ends.0.is_ok(), ends.1.is_ok())
}

#[tokio::test]
async fn nobody_can_show_a_key_without_holding_its_secret() {
    let key = victim();
    assert_eq!(shake_hands(Connector::new(&key), Acceptor::new(&key)).await, (true, true));

    let mut caller = ClientConfig::clone(&Connector::new(&key).0);
    caller.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(impostor()));
    assert!(!shake_hands(Connector(Arc::new(caller)), Acceptor::new(&key)).await.1);

    let mut server = ServerConfig::clone(Acceptor::new(&key).0.config());
    server.cert_resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(impostor()));
    assert!(!shake_hands(Connector::new(&key), Acceptor(Arc::new(server).into())).await.0);
}

/// Tickets never reach HTTP/2, and these are fewer bytes than the reply that is expected may have.
#[tokio::test]
async fn a_server_that_sends_many_tickets_is_cut_off() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let key = victim();
    let mut config = ServerConfig::clone(Acceptor::new(&key).0.config());
    config.ticketer = ring::Ticketer::new().unwrap();
    config.send_tls13_tickets = 200;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (accepted, _) = listener.accept().await.unwrap();
    tokio::spawn(async move {
        let (mut stream, _) = Acceptor(Arc::new(config).into()).accept(accepted).await?;
        stream.write_all(b"x").await?;
        stream.flush().await?;
        stream.read_u8().await
    });
    let mut stream =
        Connector::new(&key).connect(socket, key.public(), TrafficClass::Proof).await.unwrap();
    let inflow = stream.inflow.clone();
    let _expected = inflow.expect(1 << 20);
    let error = stream.read_u8().await.unwrap_err();
    assert_eq!(error.to_string(), "the peer sent more than its calls need");
}
