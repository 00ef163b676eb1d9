//! The same certificates for connections that carry HTTP/2, as those of `embank serve` do.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::handshake::{TLS_READ_BYTES, dial};
use crate::{Error, Security, tls};

/// A connection, with TLS or without.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

impl Security {
    /// Proves this process to a caller, if it has a certificate.
    pub async fn accept_http2(&self, stream: TcpStream) -> io::Result<Box<dyn Stream>> {
        stream.set_nodelay(true)?;
        let Some(mut config) = self.source.fresh_secrets().await.tls_server.as_deref().cloned() else {
            return Ok(Box::new(stream));
        };
        config.alpn_protocols = vec![b"h2".into()];
        Ok(Box::new(TlsAcceptor::from(Arc::new(config)).accept(stream).await?))
    }

    /// Connects to `address`, a `host:port`, and checks its certificate if this process knows an authority.
    pub async fn connect_http2(&self, address: &str) -> Result<Box<dyn Stream>, Error> {
        let stream = dial(address, None).await?;
        stream.set_nodelay(true)?;
        let Some(mut config) = self.source.fresh_secrets().await.tls_client.as_deref().cloned() else {
            return Ok(Box::new(stream));
        };
        config.alpn_protocols = vec![b"h2".into()];
        let stream = BufReader::with_capacity(TLS_READ_BYTES, stream);
        Ok(Box::new(TlsConnector::from(Arc::new(config)).connect(tls::server_name(address)?, stream).await?))
    }
}
