package io.tickgraph.cli.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Flow;

/** Measures how long one HTTP exchange has neither sent nor received a byte of a body. Thread-safe. */
final class IdleMonitor {
    private volatile long lastActivityNanos = System.nanoTime();

    Duration getIdleTime() {
        return Duration.ofNanos(System.nanoTime() - lastActivityNanos);
    }

    BodyPublisher observeRequest(BodyPublisher body) {
        Flow.Publisher<ByteBuffer> observed = subscriber -> body.subscribe(new Observer<>(subscriber));
        return body.contentLength() > 0 ? BodyPublishers.fromPublisher(observed, body.contentLength()) : body;
    }

    <T> BodyHandler<T> observeResponse(BodyHandler<T> handler) {
        return response -> {
            BodySubscriber<T> body = handler.apply(response);
            // The subscribers of this package have their result once they have received onComplete.
            return BodySubscribers.fromSubscriber(
                    new Observer<>(body),
                    _ -> body.getBody().toCompletableFuture().join());
        };
    }

    private final class Observer<T> implements Flow.Subscriber<T> {
        private final Flow.Subscriber<? super T> delegate;

        Observer(Flow.Subscriber<? super T> delegate) {
            this.delegate = delegate;
        }

        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            delegate.onSubscribe(subscription);
        }

        @Override
        public void onNext(T item) {
            delegate.onNext(item);
            lastActivityNanos = System.nanoTime();
        }

        @Override
        public void onError(Throwable failure) {
            delegate.onError(failure);
        }

        @Override
        public void onComplete() {
            delegate.onComplete();
        }
    }
}
